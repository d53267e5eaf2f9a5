//go:build !earlier

package main

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/lanternfield/ringcohort"
)

func init() {
	workloads["statements"] = func(t *trial) func(context.Context) {
		return (&books{club: newClub(t), kept: map[string]map[string]ringcohort.Payment{}, saved: map[string]acknowledged{}}).run
	}
	scenarios["restoredbooks"] = func(flags *flag.FlagSet) func() bool {
		control := flags.Bool("control", false, "leave out the restore")
		return func() bool { return restoredBooks(*control) }
	}
}

// books has members pay, and read statements, reports and watches. Each is judged in the end by the histories, which are paged apart.
type books struct {
	club
	mu sync.Mutex
	// kept has each account's entries by their notes, trimmed ones too.
	kept    map[string]map[string]ringcohort.Payment
	saved   map[string]acknowledged
	periods []period
	reports []cutOff
}

type acknowledged struct{ began, ended time.Time }

type period struct {
	ringcohort.Statement
	from, to, asked time.Time
}

type cutOff struct {
	ringcohort.Report
	at, asked time.Time
}

func (b *books) locked(do func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	do()
}

func (b *books) run(ctx context.Context) {
	var all, watches sync.WaitGroup
	watching, stop := context.WithCancel(context.Background())
	watched, opened := make([][]ringcohort.Payment, len(b.members)), time.Now()
	sometime := func() time.Time { return time.Now().Add(-rand.N(min(time.Since(opened), 40*time.Second) + 1)) }
	for i, member := range b.members {
		began := make(chan bool)
		watches.Go(func() { watched[i] = b.follow(watching, member, began) })
		<-began
	}
	for i, member := range b.members {
		all.Go(func() { repeat(ctx, 500*time.Millisecond, func(n int) { b.pay(member, fmt.Sprint(i, ".", n)) }) })
	}
	all.Go(func() {
		repeat(ctx, 200*time.Millisecond, func(n int) {
			p := period{from: sometime(), asked: time.Now()}
			p.to = p.from.Add(rand.N(20 * time.Second))
			var err error
			if p.Statement, err = b.members[n%len(b.members)].Statement(context.Background(), "", currency, p.from, p.to); b.served("a statement", err) {
				b.locked(func() { b.periods = append(b.periods, p) })
			}
		})
	})
	repeat(ctx, 2*time.Second, func(n int) {
		c := cutOff{at: sometime(), asked: time.Now()}
		var err error
		if c.Report, err = b.owner.Report(context.Background(), currency, c.at); b.served("a report", err) {
			b.reports = append(b.reports, c)
		}
		if address := b.members[0].Address(); n%10 == 9 {
			if read := b.keep(address); len(read) > 20 {
				b.served("a trim", b.owner.TrimHistory(context.Background(), address, currency, read[len(read)-20].ID))
			}
		}
	})
	all.Wait()
	for _, member := range b.members {
		b.keep(member.Address())
	}
	time.Sleep(5 * time.Second)
	stop()
	watches.Wait()
	b.judge(watched)
}

// pay sometimes has a long timeout, and so a late deadline.
func (b *books) pay(payer *ringcohort.Client, note string) {
	to, amount, began := payer.Address(), 1+rand.Int64N(30), time.Now()
	for to == payer.Address() {
		to = b.members[rand.N(len(b.members))].Address()
	}
	until(5*time.Minute, func() bool {
		ctx, cancel := context.WithTimeout(context.Background(), []time.Duration{timeout, 10 * time.Minute, 60 * time.Millisecond}[rand.N(3)])
		defer cancel()
		_, err := payer.Pay(ctx, to, amount, currency, ringcohort.RequestID(note), ringcohort.Note(note))
		if err == nil {
			b.locked(func() { b.saved[note] = acknowledged{began, time.Now()} })
		}
		return answered(codeOf(err))
	})
}

// follow also starts its watch again now and then, from its cursor.
func (b *books) follow(ctx context.Context, member *ringcohort.Client, began chan bool) (seen []ringcohort.Payment) {
	var cursor uint64
	var sum int64
	tell := sync.OnceFunc(func() { close(began) })
	for ctx.Err() == nil {
		for news, err := range member.WatchAccount(ctx, "", currency, cursor) {
			if tell(); !b.expect("watch_goes_on", err == nil, "%v", err) {
				return seen
			}
			for _, p := range news.Entries {
				sum += gain(p, member.Address())
			}
			seen, cursor = append(seen, news.Entries...), news.Cursor
			b.expect("watch_has_the_balance", news.More || news.Balance.Balance == sum || member == b.members[0], "%d after payments of %d", news.Balance.Balance, sum)
			if rand.N(30) == 0 {
				break
			}
		}
	}
	return seen
}

func gain(p ringcohort.Payment, address string) int64 {
	return map[bool]int64{true: -p.Amount, false: p.Amount}[p.From == address]
}

func (b *books) keep(address string) (read []ringcohort.Payment) {
	for h, before := (ringcohort.History{More: true}), uint64(0); h.More; {
		b.persist("a history", func(ctx context.Context) (err error) {
			h, err = b.owner.History(ctx, address, currency, 200, before)
			return err
		})
		if read = append(h.Entries, read...); h.More {
			before = h.Entries[0].ID
		}
	}
	if b.kept[address] == nil {
		b.kept[address] = map[string]ringcohort.Payment{}
	}
	for _, p := range read {
		old, known := b.kept[address][p.Note]
		b.expect("a_payment_has_one_entry", !known || old == p, "%v and %v", old, p)
		b.kept[address][p.Note] = p
	}
	return read
}

// balanceAt gives the least and the most that an account can show for a time. A payment that was unanswered when it was asked may count or not.
func (b *books) balanceAt(address string, at, asked time.Time) (least, most int64) {
	for note, p := range b.kept[address] {
		if n := gain(p, address); p.Time.Before(at) && b.saved[note].ended.Before(asked) {
			least, most = least+n, most+n
		} else if p.Time.Before(at) {
			least, most = least+min(n, 0), most+max(n, 0)
		}
	}
	return least, most
}

func (b *books) judge(watched [][]ringcohort.Payment) {
	for i, member := range b.members {
		entries := b.kept[member.Address()]
		for note, p := range entries {
			other, call := b.kept[map[bool]string{true: p.To, false: p.From}[p.From == member.Address()]][note], b.saved[note]
			b.expect("halves_agree", other.Time.Equal(p.Time) && other.Transaction == p.Transaction && p.Transaction != "", "%v and %v", p, other)
			b.expect("dated_within_its_call", p.Time.After(call.began.Add(-time.Second)) && p.Time.Before(call.ended.Add(time.Second)), "%v, in %v", p, call)
		}
		whole := slices.SortedFunc(maps.Values(entries), func(p, q ringcohort.Payment) int { return int(p.ID) - int(q.ID) })
		b.expect("watch_misses_nothing", slices.Equal(whole, watched[i]) || i == 0, "%d of %d", len(watched[i]), len(whole))
	}
	for _, s := range b.periods {
		sum := s.Opening
		for _, p := range s.Entries {
			sum += gain(p, s.Address)
			b.expect("statement_has_only_its_period", p == b.kept[s.Address][p.Note] && !p.Time.Before(s.from) && p.Time.Before(s.to), "%v in %v", p, s)
		}
		least, most := b.balanceAt(s.Address, s.from, s.asked)
		b.expect("statement_adds_up", sum == s.Closing && (s.Trimmed || least <= s.Opening && s.Opening <= most), "opening from %d to %d in %v", least, most, s)
		b.expect("only_a_trim_says_trimmed", !s.Trimmed || s.Address == b.members[0].Address(), "%v", s)
		for note, p := range b.kept[s.Address] {
			if !s.Trimmed && !p.Time.Before(s.from) && p.Time.Before(s.to) && b.saved[note].ended.Before(s.asked) {
				b.expect("statement_misses_nothing", slices.Contains(s.Entries, p), "%v is not in %v", p, s)
			}
		}
	}
	for _, r := range b.reports {
		trimmed := false
		for _, a := range r.Accounts {
			least, most := b.balanceAt(a.Address, r.at, r.asked)
			trimmed = trimmed || a.Trimmed
			b.expect("report_has_the_balances", a.Trimmed || least <= a.Balance && a.Balance <= most, "%v is not from %d to %d", a, least, most)
		}
		b.expect("report_sums_to_0", len(r.Accounts) == len(b.members) && (trimmed || r.Sum == 0), "%v", r)
	}
	say("%d payments, %d statements, %d reports", len(b.saved), len(b.periods), len(b.reports))
	b.expect("round_reached_its_case", len(b.periods) > 100 && len(b.reports) > 10, "%d statements and %d reports", len(b.periods), len(b.reports))
}

// restoredBooks trims payments that come to 0, and asks for their time after a backup has been restored.
func restoredBooks(control bool) bool {
	r := newRing("restoredbooks", shape{peers: 4, cohort: 4, arcPeers: 64})
	defer r.close()
	c, ctx, v := newClub(&trial{ring: r}), context.Background(), verdicts{}
	ada, bo, app := c.members[0], c.members[1], r.dir+"/members.json"
	get(ada.Pay(ctx, bo.Address(), 5, currency))
	time.Sleep(time.Second)
	between := time.Now()
	time.Sleep(time.Second)
	get(bo.Pay(ctx, ada.Address(), 5, currency))
	must(c.owner.TrimHistory(ctx, holder(0), currency, get(ada.History(ctx, "", currency, 1, 0)).Entries[0].ID))
	get(ada.Pay(ctx, bo.Address(), 1, currency))
	sh(r.bin, "export", "--app", app, "--out", r.dir+"/backup")
	get(bo.Pay(ctx, ada.Address(), 2, currency))
	if !control {
		sh(r.bin, "import", r.dir+"/backup", "--replace", "--app", app)
	}
	s, report := get(c.owner.Statement(ctx, holder(0), currency, between, time.Time{})), get(c.owner.Report(ctx, currency, between))
	v.check("statement_says_trimmed", s.Trimmed, "the true opening is -5: %+v", s)
	v.check("report_sums_to_0", report.Sum == 0 || report.Accounts[0].Trimmed, "%+v", report)
	return v.print()
}
