package members

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/nap"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// Suspense is the address of the account that takes the difference when books that do not balance are imported. No member has it.
	Suspense = wire.ShortID(math.MaxUint64)
	// accountsAtOnce bounds a report's reads.
	accountsAtOnce = 32
	// endOfTime is after every payment.
	endOfTime wire.Time = 1 << 56
)

// Gets runs some gets of one group.
type Gets = func(context.Context, ...client.Op) ([]client.Result, error)

// Statement is an account's payments in a period, by date, and its balances at both ends.
type Statement struct {
	Address string    `json:"address"`
	Opening int64     `json:"opening"`
	Closing int64     `json:"closing"`
	Entries []Payment `json:"entries"`
	// Trimmed is whether payments since the period began may have been dropped. They then count in Opening.
	Trimmed bool `json:"trimmed,omitzero"`
}

// Report is all of a currency's balances at one time.
type Report struct {
	Accounts []Reported `json:"accounts"`
	Sum      int64      `json:"sum"`
}

// Reported is one line of a Report.
type Reported struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	Balance int64  `json:"balance"`
	Trimmed bool   `json:"trimmed,omitzero"`
}

// AccountNews is an account, and the payments that have arrived since a cursor.
type AccountNews struct {
	Balance
	Entries []Payment `json:"entries"`
	// More is whether the balance counts payments that are yet to be given.
	More   bool   `json:"more,omitzero"`
	Cursor uint64 `json:"cursor,string"`
}

// book reads one account.
type book struct {
	gets     Gets
	address  wire.ShortID
	currency string
}

func (a *App) bookOf(ctx context.Context, member, currency string) (book, error) {
	address, err := a.AddressOf(ctx, member)
	gets := func(ctx context.Context, ops ...client.Op) ([]client.Result, error) { return a.run(ctx, nil, ops...) }
	return book{gets, address, currency}, cmp.Or(err, checkCurrency(currency))
}

func (b book) key(kind txn.RecordKind) string {
	return key(kind, client.AccountGroup(b.address, b.currency))
}

// balanceWith reads the balance at one instant with some other gets.
func (b book) balanceWith(ctx context.Context, others ...client.Op) (Balance, []client.Result, error) {
	counters := []client.Op{{Kind: client.OpGet, Key: b.key(txn.RecordFunds)}, {Kind: client.OpGet, Key: b.key(txn.RecordLimit)}}
	got, err := b.gets(ctx, append(counters, others...)...)
	if err == nil && !got[0].Found {
		err = errNoAccount(b.currency)
	}
	if err != nil {
		return Balance{}, nil, err
	}
	return Balance{b.address.String(), got[0].Number - got[1].Number, got[1].Number}, got[2:], nil
}

// msOf rounds up, so that a period has just the payments whose Time lies in it.
func msOf(t time.Time, ifZero wire.Time) wire.Time {
	if t.IsZero() {
		return ifZero
	}
	return min(max(wire.TimeOf(t.Add(time.Millisecond-1)), -endOfTime), endOfTime)
}

// Statement reads the payments that are dated from one time until before another. A zero time leaves that end open.
func (a *App) Statement(ctx context.Context, member, currency string, from, to time.Time) (s Statement, err error) {
	first, end := msOf(from, -endOfTime), msOf(to, endOfTime)
	if end < first {
		return s, client.Errorf(client.CodeInvalid, "the period ends before it begins")
	}
	b, err := a.bookOf(ctx, member, currency)
	if err != nil {
		return s, err
	}
	for range maxTries {
		if s, err = b.statement(ctx, first, end); !errors.Is(err, errRewritten) {
			break
		}
	}
	return s, err
}

var errRewritten = errors.New("the history has been trimmed or restored between its pages")

func (b book) statement(ctx context.Context, from, to wire.Time) (Statement, error) {
	history := b.key(txn.RecordHistory)
	now, page, err := b.balanceWith(ctx, client.GetPeriod(history, from, to, 0))
	if err != nil {
		return Statement{}, err
	}
	first, before := page[0], now.Balance
	var entries []Payment
	for {
		read, err := paymentsOf(page[0].Items)
		if err != nil {
			return Statement{}, err
		}
		entries, before = append(entries, read...), before-txn.ParseHistoryTally(page[0].Value).Net
		if !page[0].More {
			break
		}
		if page, err = b.gets(ctx, client.GetPeriod(history, from, to, entries[len(entries)-1].ID)); err != nil {
			return Statement{}, err
		}
		if page[0].Mark != first.Mark {
			return Statement{}, &client.Error{Code: client.CodeUnavailable, Message: errRewritten.Error(), Cause: errRewritten}
		}
	}
	// An account opens at 0. So if no payment is known to precede a balance, earlier rules have trimmed some.
	latest := txn.ParseHistoryTally(first.Value).Latest
	s := Statement{Address: now.Address, Opening: before, Closing: before, Trimmed: latest != 0 && latest >= from || latest == 0 && before != 0}
	for _, p := range entries {
		net, at := p.Amount, wire.TimeOf(p.Time)
		if p.From == s.Address {
			net = -net
		}
		if at < from {
			s.Opening, s.Closing = s.Opening+net, s.Closing+net
		} else if at < to {
			s.Entries, s.Closing = append(s.Entries, p), s.Closing+net
		}
	}
	slices.SortStableFunc(s.Entries, func(x, y Payment) int { return x.Time.Compare(y.Time) })
	return s, nil
}

// Report reads what a currency's accounts held at a time, or if that is zero, now. It reads one instant, so it has both halves of a payment or neither.
func (a *App) Report(ctx context.Context, currency string, at time.Time) (report Report, err error) {
	switch {
	case !a.File.Members:
		return report, client.MayManage(a.File)
	case a.File.Grant.Acting() != nil:
		return report, client.Errorf(client.CodeDenied, "a member reads only its own account")
	case checkCurrency(currency) != nil:
		return report, checkCurrency(currency)
	}
	err = a.View(ctx, func(gets Gets) (err error) {
		report, err = a.report(ctx, gets, currency, at)
		return err
	})
	return report, err
}

// report takes the roster as it is now. That has every address which the instant had, even if its account has been closed since.
func (a *App) report(ctx context.Context, gets Gets, currency string, at time.Time) (report Report, err error) {
	roster, err := a.roster(ctx)
	if err != nil {
		return report, err
	}
	roster = append(roster, Member{Address: Suspense.String()})
	lines := make([]Reported, len(roster))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(accountsAtOnce)
	for i, member := range roster {
		address, _ := client.ParseAddress(member.Address)
		reads.Go(func() error {
			s, err := book{gets, address, currency}.at(ctx, at)
			if lines[i] = (Reported{member.Name, s.Address, s.Closing, s.Trimmed}); errors.Is(err, &client.Error{Code: client.CodeNotFound}) {
				return nil
			}
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return report, err
	}
	report.Accounts = slices.DeleteFunc(lines, func(line Reported) bool { return line.Address == "" })
	for _, line := range report.Accounts {
		report.Sum += line.Balance
	}
	if len(report.Accounts) == 0 {
		err = client.Errorf(client.CodeNotFound, "nobody has an account in %q", currency)
	}
	return report, err
}

// at is the statement of no time at all.
func (b book) at(ctx context.Context, t time.Time) (Statement, error) {
	if !t.IsZero() {
		return b.statement(ctx, msOf(t, 0), msOf(t, 0))
	}
	now, _, err := b.balanceWith(ctx)
	return Statement{Address: now.Address, Closing: now.Balance}, err
}

// WatchAccount yields an account's news whenever watch shows that its funds have changed. With no cursor, it begins from now.
func (a *App) WatchAccount(ctx context.Context, member, currency string, cursor uint64, watch func(key string) iter.Seq2[client.Result, error]) iter.Seq2[AccountNews, error] {
	return func(yield func(AccountNews, error) bool) {
		b, err := persist(ctx, func() (book, error) { return a.bookOf(ctx, member, currency) })
		if err == nil {
			err = b.follow(ctx, AccountNews{Cursor: cursor}, watch(b.key(txn.RecordFunds)), yield)
		}
		if err != nil && ctx.Err() == nil {
			yield(AccountNews{}, err)
		}
	}
}

func (b book) follow(ctx context.Context, last AccountNews, changes iter.Seq2[client.Result, error], yield func(AccountNews, error) bool) error {
	for _, err := range changes {
		for more := true; more && err == nil; more = last.More {
			var news AccountNews
			if news, err = persist(ctx, func() (AccountNews, error) { return b.newsSince(ctx, last.Cursor) }); err != nil {
				return err
			}
			same := news.Balance == last.Balance && len(news.Entries) == 0
			if last = news; !same && !yield(news, nil) {
				return nil
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (b book) newsSince(ctx context.Context, cursor uint64) (news AccountNews, err error) {
	page := client.Op{Kind: client.OpGet, Key: b.key(txn.RecordHistory), Item: cmp.Or(cursor, math.MaxInt64), Limit: client.MaxPageItems}
	balance, got, err := b.balanceWith(ctx, page)
	if err != nil {
		return news, err
	}
	news = AccountNews{Balance: balance, More: got[0].More, Cursor: got[0].Version}
	if news.Entries, err = paymentsOf(got[0].Items); news.More && err == nil {
		news.Cursor = got[0].Items[len(got[0].Items)-1].ID
	}
	return news, err
}

// persist waits out an arc that is unavailable.
func persist[T any](ctx context.Context, read func() (T, error)) (T, error) {
	for {
		value, err := read()
		if failure, ok := errors.AsType[*client.Error](err); !ok || failure.Code != client.CodeUnavailable || errors.Is(err, client.ErrClosed) {
			return value, err
		}
		if !nap.Pause(ctx, time.Second) {
			return value, err
		}
	}
}
