package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/members"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/txnjson"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// An app's members, rights and accounts are lines like any other, but they make sense only together: half of a ledger
// is new money, and a grant that the roster lacks cannot be taken back. So they are never merged with others.

// records is what a file has of them, or an app.
type records struct {
	members.Backup
	// all has a digest in place of each history's entries, if those were read.
	all    map[string]ringcohort.Result
	groups map[string]bool
}

func newRecords() *records {
	return &records{
		members.Backup{Entries: map[string][]byte{}, Groups: map[wire.ShortID][]string{}, Passes: map[wire.ShortID][]byte{}, Ledgers: map[string]members.Ledger{}},
		map[string]ringcohort.Result{}, map[string]bool{},
	}
}

func (r *records) clone() *records {
	c := &records{members.Backup{Entries: maps.Clone(r.Entries), Groups: maps.Clone(r.Groups), Passes: maps.Clone(r.Passes), Ledgers: map[string]members.Ledger{}}, maps.Clone(r.all), maps.Clone(r.groups)}
	for currency, ledger := range r.Ledgers {
		c.Ledgers[currency] = maps.Clone(ledger)
	}
	return c
}

func recordKey(kind txn.RecordKind, account wire.ShortID, currency string) string {
	return client.Record{Kind: kind, Of: client.AccountGroup(account, currency)}.Key()
}

func (r *records) add(key string, contents ringcohort.Result) {
	record, ok := client.ParseRecord(key)
	if !ok {
		return
	}
	switch account, currency, _ := client.ParseAccount(record.Of); record.Kind {
	case txn.RecordMember:
		r.Entries[record.Of] = contents.Value
	case txn.RecordGrant:
		r.Groups[record.Member] = append(r.Groups[record.Member], record.Of)
	case txn.RecordPasses:
		r.Passes[record.Member] = contents.Value
	case txn.RecordHistory:
		contents.Value, contents.Items = digestOf(contents.Items), nil
	case txn.RecordFunds, txn.RecordLimit:
		if r.Ledgers[currency] == nil {
			r.Ledgers[currency] = members.Ledger{}
		}
		counters := r.Ledgers[currency][account]
		if record.Kind == txn.RecordFunds {
			counters.Funds = contents.Number
		} else {
			counters.Limit = contents.Number
		}
		r.Ledgers[currency][account] = counters
	}
	if r.all[key] = contents; record.Kind != txn.RecordMember && record.Kind != txn.RecordPasses {
		r.groups[record.Of] = true
	}
}

func digestOf(items []ringcohort.Item) []byte {
	digest := sha256.New()
	for _, item := range items {
		digest.Write(item.Value) // each is one JSON object, so they need no separator
	}
	return digest.Sum(nil)
}

func (r *records) funded(account wire.ShortID, currency string) bool {
	return r.all[recordKey(txn.RecordFunds, account, currency)].Found
}

// checkForm says why a reserved line is not a record as an export writes it.
func (m Import) checkForm(key string, want ringcohort.Result) error {
	record, ok := client.ParseRecord(key)
	_, _, ofAccount := client.ParseAccount(record.Of)
	switch {
	case !ok && m.hasMembers && client.IsReserved(key):
		return errors.New("no record has such a name")
	case !ok:
		return nil
	case !want.ExpiresAt.IsZero():
		return errors.New("it expires")
	case record.Kind == txn.RecordMember:
		return members.CheckEntry(record.Of, want.Value)
	case record.Kind == txn.RecordPasses && record.Of == client.Roster:
		return members.CheckRecord[txn.Passes](want.Value)
	case record.Kind == txn.RecordGrant:
		return members.CheckRecord[client.GrantRecord](want.Value)
	case (record.Kind == txn.RecordFunds || record.Kind == txn.RecordLimit) && ofAccount && want.Kind == ringcohort.KindCounter:
		return nil
	case record.Kind == txn.RecordHistory && ofAccount && want.Kind == ringcohort.KindCollection:
		for i, item := range want.Items {
			if err := members.CheckRecord[client.PaymentRecord](item.Value); err != nil {
				return fmt.Errorf(`items[%d]: %w; a payment has "from", "to" and "amount", and may have "time_ms" and "note_base64"`, i, err)
			}
		}
		return nil
	}
	return errors.New("it is of the wrong kind")
}

func scanRecords(ctx context.Context, c Client) (*records, error) {
	var mu sync.Mutex
	found := newRecords()
	_, err := scan(ctx, present{c}, noGaps, nil, func(entries []ringcohort.Entry) error {
		mu.Lock()
		defer mu.Unlock()
		for i := range entries {
			found.add(entries[i].Key, entries[i].Result)
		}
		return nil
	})
	return found, err
}

// checkRecords changes nothing. It gives the app's own, if they matter.
func (m Import) checkRecords(ctx context.Context, state condition) (*records, error) {
	switch {
	case len(m.saved.all) == 0 && (!m.hasMembers || !m.Replace):
		return newRecords(), nil
	case len(m.saved.all) > 0 && m.owner == nil:
		return nil, txnjson.Invalid("the file has members, as %q shows: import it with the own file of an app that was made with --members", slices.Min(slices.Collect(maps.Keys(m.saved.all))))
	}
	if err := m.checkBooks(state); err != nil {
		return nil, err
	}
	live, err := scanRecords(ctx, m.Client)
	switch {
	case err != nil || len(live.all)+len(m.saved.all) == 0:
		return live, err
	case m.owner == nil:
		return nil, txnjson.Errorf("denied", "the app has members, which only its own file can replace")
	case !m.Replace:
		if err := m.checkAgreement(ctx, live); err != nil {
			return nil, err
		}
	}
	maps.Copy(live.groups, m.saved.groups)
	return live, forEach(ctx, live.groups, m.owner.CheckSecrets)
}

func errUnmergeable(key string) error {
	return txnjson.Errorf("check_failed", "the app has other members, rights, balances or histories than the file, such as %q, and the two cannot be merged: pass --replace", key)
}

// checkAgreement passes an app whose records are the file's, or as many of those as an interrupted import leaves.
func (m Import) checkAgreement(ctx context.Context, live *records) error {
	carrying, histories := map[string]bool{}, map[string]bool{}
	for currency, ledger := range m.saved.Ledgers {
		for account := range ledger {
			if live.funded(account, currency) {
				histories[recordKey(txn.RecordHistory, account, currency)] = true
			} else {
				carrying[currency] = true
			}
		}
		if carrying[currency] && live.sum(currency).Sign() != 0 {
			return errUnmergeable(currency)
		}
	}
	for key, have := range live.all {
		record, _ := client.ParseRecord(key)
		_, currency, _ := client.ParseAccount(record.Of)
		switch want := m.saved.all[key]; {
		case record.Kind == txn.RecordPasses: // the app's own stand
		case want.Found && (record.Kind == txn.RecordHistory || record.Kind == txn.RecordLimit && carrying[currency]):
		case !want.Found || !members.SameRecord(key, have.Value, want.Value) || have.Kind == ringcohort.KindCounter && have.Number != want.Number:
			return errUnmergeable(key)
		}
	}
	// A history may be half written until its funds are there.
	return forEach(ctx, histories, func(ctx context.Context, key string) error {
		have, err := present{m.Client}.Get(ctx, key)
		if want := m.saved.all[key]; err == nil && want.Found && !bytes.Equal(digestOf(have.Items), want.Value) {
			return errUnmergeable(key)
		}
		return err
	})
}

func forEach[V any](ctx context.Context, names map[string]V, work func(context.Context, string) error) error {
	all, ctx := newFlight(ctx)
	for name := range names {
		all.start(ctx, 0, func() error { return work(ctx, name) })
	}
	return all.Wait()
}

// sameAuthors compares as much as both have.
func sameAuthors(have, want ringcohort.Result) bool {
	count := min(len(have.Items), len(want.Items))
	return have.Author == want.Author && slices.EqualFunc(have.Items[:count], want.Items[:count], func(a, b ringcohort.Item) bool { return a.Author == b.Author })
}

func validAuthors(r ringcohort.Result) bool {
	valid := func(author string) bool {
		_, ok := client.ParseAddress(author)
		return ok || author == ""
	}
	return valid(r.Author) && !slices.ContainsFunc(r.Items, func(item ringcohort.Item) bool { return !valid(item.Author) })
}
