//go:build !earlier

package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternfield/ringcohort"
)

func init() {
	workloads["tills"] = func(t *trial) func(context.Context) { return newStall(t).run }
}

// stall has members book slots that expire and take stock, and try to get both for less, while the owner restocks.
type stall struct {
	club
	till string
	// sold counts the units of the purchases that were saved.
	slots, eggs, stocked atomic.Int64
	// held has each slot's bookings: when one was acknowledged, and the soonest that it can have expired.
	mu   sync.Mutex
	held map[string][][2]time.Duration
}

const price = 3

func newStall(t *trial) *stall {
	s, ctx := &stall{club: newClub(t), held: map[string][][2]time.Duration{}}, context.Background()
	s.till = get(s.owner.OpenTill(ctx, "shop", currency, price))
	for i := range s.members {
		must(s.owner.Grant(ctx, holder(i), ringcohort.Grant{Group: s.till, Right: ringcohort.RightBuy}))
		must(s.owner.OpenAccount(ctx, holder(i), ringcohort.Account{Currency: currency, CreditLimit: 1_000_000}))
	}
	return s
}

func (s *stall) key(name ...any) string { return "{" + s.till + "}" + fmt.Sprint(name...) }

// send resends until there is an outcome.
func (s *stall) send(db *ringcohort.Client, checks []ringcohort.Check, ops ...ringcohort.Op) (err error) {
	txn := ringcohort.Txn{RequestID: fmt.Sprint(rand.Int()), Checks: checks, Ops: ops}
	until(5*time.Minute, func() bool {
		_, err = db.Do(context.Background(), txn)
		return codeOf(err) != "unavailable" && codeOf(err) != "unknown"
	})
	return err
}

func (s *stall) buy(db *ringcohort.Client) {
	pay := func(amount int64) ringcohort.Op {
		return ringcohort.Op{Kind: ringcohort.OpPay, To: s.till, Currency: currency, Amount: amount}
	}
	n, life := 1+rand.Int64N(3), time.Second+rand.N(3*time.Second)
	slot := ringcohort.Op{Kind: ringcohort.OpPut, Key: s.key("slot", rand.N(6)), Value: []byte("booked"), TTL: life}
	draw := ringcohort.Op{Kind: ringcohort.OpAdd, Key: s.key("eggs"), Amount: -n, Min: new(int64(0))}
	free := []ringcohort.Check{{Key: slot.Key, Exists: new(false)}}
	switch began := now(); rand.N(4) {
	case 0:
		if s.send(db, free, slot, pay(price)) == nil {
			s.slots.Add(1)
			s.mu.Lock()
			s.held[slot.Key] = append(s.held[slot.Key], [2]time.Duration{now(), began + life})
			s.mu.Unlock()
		}
	case 1:
		if s.send(db, nil, pay(n*price), draw) == nil {
			s.eggs.Add(n)
		}
	case 2: // a slot that may just have expired
		s.expect("nothing_is_free", s.send(db, free, slot) != nil, "%s", slot.Key)
	default:
		other := slot
		other.Key = s.key("new", rand.Int())
		cheats := [][]ringcohort.Op{
			{draw}, {draw, pay(n*price - 1)}, {draw, draw, pay(n * price)}, {other, draw, pay(n * price)},
			{other, {Kind: ringcohort.OpGet, Key: other.Key}}, {{Kind: ringcohort.OpDelete, Key: other.Key}, other},
			{{Kind: ringcohort.OpAdd, Key: draw.Key, Amount: 1}}, {{Kind: ringcohort.OpAdd, Key: draw.Key, Amount: -1}, pay(price)},
			{{Kind: ringcohort.OpAdd, Key: s.till, Amount: -1, Min: draw.Min}, pay(price)}, {{Kind: ringcohort.OpDelete, Key: s.till}},
			{{Kind: ringcohort.OpAppend, Key: other.Key, Value: other.Value}}, {draw, {Kind: ringcohort.OpDelete, Key: draw.Key}, pay(n * price)},
		}
		i := rand.N(len(cheats))
		s.expect("nothing_is_free", s.send(db, nil, cheats[i]...) != nil, "cheat %d", i)
	}
}

func (s *stall) pry(db *ringcohort.Client) {
	ctx := context.Background()
	_, balance := db.Balance(ctx, s.till, currency)
	_, history := db.History(ctx, s.till, currency, 1, 0)
	_, statement := db.Statement(ctx, s.till, currency, time.Time{}, time.Time{})
	for _, err := range []error{balance, history, statement} {
		s.expect("takings_are_private", errors.Is(err, ringcohort.ErrDenied) || codeOf(err) == "unavailable", "%v", err)
	}
	page, _ := db.List(ctx, s.till, "", 0)
	for _, e := range page.Entries {
		s.expect("takings_are_private", e.Key == s.till || strings.HasPrefix(e.Key, s.key()), "%s is listed", e.Key)
		s.expect("stock_is_never_negative", e.Number >= 0, "%+v", e)
	}
}

func (s *stall) run(ctx context.Context) {
	var all sync.WaitGroup
	for _, member := range s.members {
		all.Go(func() { repeat(ctx, 150*time.Millisecond, func(int) { s.buy(member) }) })
	}
	all.Go(func() { repeat(ctx, time.Second, func(int) { s.pry(s.members[0]) }) })
	repeat(ctx, time.Second, func(n int) { // across arcs, and with the price written again
		if s.send(s.owner, nil, ringcohort.Op{Kind: ringcohort.OpAdd, Key: s.key("eggs"), Amount: 5}, ringcohort.Op{Kind: ringcohort.OpAdd, Key: fmt.Sprint("farm", n), Amount: -5},
			ringcohort.Op{Kind: ringcohort.OpDelete, Key: s.till}, ringcohort.Op{Kind: ringcohort.OpAdd, Key: s.till, Amount: price}) == nil {
			s.stocked.Add(5)
		}
	})
	all.Wait()
	s.audit()
	app := s.dir + "/members.json"
	sh(s.bin, "export", "--app", app, "--out", s.dir+"/shop.jsonl")
	must(s.send(s.owner, nil, ringcohort.Op{Kind: ringcohort.OpAdd, Key: s.till, Amount: 1}, ringcohort.Op{Kind: ringcohort.OpPay, From: s.till, To: s.members[0].Address(), Currency: currency, Amount: 1}))
	sh(s.bin, "import", s.dir+"/shop.jsonl", "--replace", "--app", app)
	for range 60 {
		s.buy(s.members[0])
	}
	s.audit()
	for slot, bookings := range s.held {
		for i, a := range bookings {
			for _, b := range bookings[:i] { // an expiry may be a second out
				s.expect("a_slot_has_one_holder", min(a[1], b[1])-max(a[0], b[0]) < time.Second, "%s: %v and %v", slot, a, b)
			}
		}
	}
}

func (s *stall) audit() {
	ctx := context.Background()
	takings, left := get(s.owner.Balance(ctx, s.till, currency)).Balance, get(s.owner.Get(ctx, s.key("eggs"))).Number
	say("%d slots and %d eggs were sold", s.slots.Load(), s.eggs.Load())
	s.expect("till_has_what_was_taken", takings == price*(s.slots.Load()+s.eggs.Load()) && left == s.stocked.Load()-s.eggs.Load(), "it has %d, and %d eggs of %d", takings, left, s.stocked.Load())
	s.expect("report_sums_to_0", get(s.owner.Report(ctx, currency, time.Time{})).Sum == 0, "with a till")
	s.expect("round_reached_its_case", s.slots.Load() > 20 && s.eggs.Load() > 20, "too little was sold")
}
