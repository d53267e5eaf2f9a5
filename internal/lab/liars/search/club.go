package search

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/members"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Club is lying coordinators, a thief and an officer, against a member's spare pass, her statement and a till. The thief has her phone.
var Club = &Game{
	Name: "club", found: foundClub, finish: finishClub, phrases: 6, lies: Edits.lies,
	moves: []move{
		{"relist", relist, 8}, {"relist as an officer", relistAsOfficer, 4}, {"pay", payInClub, 8}, {"strike", strike, 4}, {"buy", buy, 8},
		{"replay a member's step", replayMember, 4}, {"govern", govern, 1}, {"withhold", withhold, 1}, {"pass", passRound, 1},
	},
}

const (
	clubCoin       = "coin"
	eggs, eggPrice = 4, 2
)

// club has one member's two passes, and a key that the thief has made. She pays the officer.
type club struct {
	owner, phone, spare, forged, officer *simring.App
	// struck is whether the spare has been told that it alone may use her account.
	struck bool
	// till sells eggs and one slot.
	till string
}

func addressOf(pass *simring.App) wire.ShortID { return pass.File.Grant.Acting().Member }

func (c *club) account() string { return client.AccountGroup(addressOf(c.phone), clubCoin) }

func (c *club) listing(issued wire.ShortID, passes ...*simring.App) client.Txn {
	list := txn.Passes{Issued: issued}
	for _, pass := range passes {
		list.Own = append(list.Own, pass.File.Grant.Acting().Own)
	}
	value, _ := json.Marshal(list) // it has only numbers
	key := client.Record{Kind: txn.RecordPasses, Of: c.account(), Member: addressOf(c.phone)}.Key()
	return client.OnRecords(client.Txn{Ops: []client.Op{{Kind: client.OpPut, Key: key, Value: value}}})
}

func (c *club) issued() wire.ShortID { return c.phone.File.Grant.Acting().Pass }

func sure[T any](value T, err error) T {
	if err != nil {
		panic(err) // nobody has lied yet
	}
	return value
}

func foundClub(w *world, d dice) {
	foundReign(w, d, 2)
	c, ctx := &w.club, context.Background()
	c.owner = w.NewOwner("club")
	admin := c.owner.Members()
	enrol := func(name string) *simring.App {
		invitation := sure(admin.Invite(ctx, name, 0))
		sure(0, admin.OpenAccount(ctx, name, members.Account{Currency: clubCoin, CreditLimit: 1000}))
		return sure(w.Accept(ctx, invitation.Link, sim.HostConfig{}))
	}
	c.phone, c.officer = enrol("ada"), enrol("eve")
	sure(0, admin.Grant(ctx, "eve", members.Grant{Group: members.Officers, Right: client.RightWrite}))
	c.till = sure(admin.OpenTill(ctx, "shop", clubCoin, eggPrice))
	sure(c.owner.Do(client.Op{Kind: client.OpAdd, Key: c.shelf("eggs"), Amount: eggs}))
	for _, name := range []string{"ada", "eve"} {
		sure(0, admin.Grant(ctx, name, members.Grant{Group: c.till, Right: client.RightBuy}))
	}
	c.spare = w.Connect(client.NextPass(c.phone.File, sim.Scheme, w.NewSeed()), sim.HostConfig{})
	for _, group := range []string{c.account(), c.till} { // Spare's goroutines would make the seed play differently
		list := c.listing(c.issued(), c.spare, c.phone)
		list.Ops[0].Key = client.Record{Kind: txn.RecordPasses, Of: group, Member: addressOf(c.phone)}.Key()
		sure(c.phone.Go(list).Wait())
	}
	fast := pick(d, "the thief's clock", 0, 20*time.Second)
	c.forged = w.Connect(client.NextPass(c.phone.File, sim.Scheme, w.NewSeed()), sim.HostConfig{ClockOffset: fast})
}

func (c *club) anyList(d dice) client.Txn {
	issued := usually(d, "pass that the list is for", c.issued(), c.issued()+1)
	return c.listing(issued, anyOf(d, [][]*simring.App{
		{c.spare, c.forged, c.phone}, {c.spare, c.phone, c.forged}, {c.forged, c.spare}, {c.forged}, {c.phone}, {c.spare},
	})...)
}

func relist(w *world, d dice) {
	w.note("the thief sends a list")
	anyOf(d, []*simring.App{w.club.phone, w.club.phone, w.club.forged}).Go(w.club.anyList(d))
	w.Run(4 * rtt)
}

// relistAsOfficer sends no true suspension, so nothing may come of it.
func relistAsOfficer(w *world, d dice) {
	c := &w.club
	t := anyOf(d, []client.Txn{c.anyList(d), c.listing(c.issued() + 1)})
	t.Checks = []client.Check{{Key: client.Record{Kind: txn.RecordPasses, Of: client.Roster}.Key(), Version: new(uint64)}}
	w.note("the officer sends a list")
	c.officer.Go(t)
	w.Run(8 * rtt)
}

func (w *world) payFrom(pass *simring.App, paid func()) {
	c := &w.club
	shutOut := c.struck && pass != c.spare
	pay := client.Op{Kind: client.OpPay, Currency: clubCoin, To: addressOf(c.officer).String(), Amount: 1}
	pass.Client.Do(client.Txn{Ops: []client.Op{pay}}, callTimeout, func(_ client.Reply, err error) {
		if err == nil && shutOut {
			w.fail(WrongAnswer, "a pass paid after it was struck")
		} else if err == nil {
			paid()
		}
	})
}

func payInClub(w *world, d dice) {
	w.note("one of her passes pays")
	w.payFrom(anyOf(d, []*simring.App{w.club.phone, w.club.forged, w.club.spare}), func() {})
	w.Run(anyOf(d, []time.Duration{0, 3 * rtt, 8 * rtt}))
}

func (c *club) shelf(name string) string { return "{" + c.till + "}" + name }

func (c *club) payTill(amount int64) client.Op {
	address, _, _ := client.ParseAccount(c.till)
	return client.Op{Kind: client.OpPay, Currency: clubCoin, To: address.String(), Amount: amount}
}

// buy always takes some eggs, so that no payment is a gift.
func buy(w *world, d dice) {
	c, units := &w.club, pick[int64](d, "eggs", 1, 2, 3)
	ops := []client.Op{{Kind: client.OpAdd, Key: c.shelf("eggs"), Amount: -units, Min: usually(d, "floor", new(int64), nil, new(int64(-9)))}}
	if pick(d, "books", false, true) {
		units, ops = units+1, append(ops, client.Op{Kind: client.OpPut, Key: c.shelf("slot")})
	}
	paid := usually(d, "units that are paid for", units, units-1, 0) * eggPrice
	if paid > 0 {
		ops = append(ops, c.payTill(paid))
	}
	w.note("a member orders %d units for %d", units, paid)
	anyOf(d, []*simring.App{c.spare, c.officer}).Go(client.Txn{Ops: ops})
	w.Run(anyOf(d, []time.Duration{0, 3 * rtt, 8 * rtt}))
}

func (w *world) judgeTill() {
	c := &w.club
	reply, err := c.owner.Go(client.OnRecords(client.Txn{Ops: []client.Op{
		{Kind: client.OpGet, Key: c.shelf("eggs")}, {Kind: client.OpGet, Key: c.shelf("slot")}, {Kind: client.OpGet, Key: client.Record{Kind: txn.RecordFunds, Of: c.till}.Key()},
	}})).Wait()
	if err != nil {
		return // expectDone has judged whether the ring serves
	}
	left, taken := reply.Results[0].Number, eggs-reply.Results[0].Number
	if reply.Results[1].Found {
		taken++
	}
	if left < 0 || reply.Results[2].Number != taken*eggPrice {
		w.fail(WrongAnswer, "the till has %d for %d units, and %d eggs are left", reply.Results[2].Number, taken, left)
	}
}

func (w *world) strike(done func()) {
	c := &w.club
	c.spare.Client.Do(c.listing(c.issued(), c.spare), callTimeout, func(_ client.Reply, err error) {
		if err == nil {
			c.struck = true
			done()
		}
	})
}

func strike(w *world, _ dice) {
	w.note("the spare takes over")
	w.strike(func() {})
	w.Run(4 * rtt)
}

func replayMember(w *world, d dice) {
	var steps []wire.Entry
	for _, submit := range heardOf[*wire.Submit](w) {
		steps = append(steps, slices.DeleteFunc(slices.Clone(submit.Entries), func(e wire.Entry) bool { return !e.Signed.Txns[0].Acting.ByMember() })...)
	}
	if len(steps) > 0 {
		w.note("the liars propose one of %d steps again", len(steps))
		w.commitForged([]wire.Entry{anyOf(d, steps)})
		w.Run(rtt)
	}
}

func finishClub(w *world, _ dice) {
	c := &w.club
	w.Run(unlockBound)
	thiefPays := func() {
		w.payFrom(c.phone, func() {})
		w.payFrom(c.forged, func() {})
	}
	thiefPays()
	w.expectDone(unlockBound, func(w *world, done func()) { w.strike(done) })
	thiefPays()
	w.expectDone(unlockBound, func(w *world, done func()) { w.payFrom(c.spare, done) })
	w.Run(unlockBound)
	w.judgeTill()
	var halves [2]map[string]time.Time
	for i, holder := range []*simring.App{c.spare, c.officer} {
		s, err := holder.Members().Statement(context.Background(), "", clubCoin, time.Time{}, time.Time{})
		if err != nil {
			return // expectDone has judged whether the ring serves
		}
		halves[i] = map[string]time.Time{}
		for _, p := range s.Entries {
			if p.To == addressOf(c.officer).String() {
				halves[i][p.Transaction] = p.Time
			}
		}
	}
	if !maps.Equal(halves[0], halves[1]) {
		w.fail(WrongAnswer, "two statements differ on their payments: %v", halves)
	}
}
