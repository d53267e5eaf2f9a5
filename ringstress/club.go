//go:build !earlier

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/lanternfield/ringcohort"
)

func init() {
	workloads["club"] = func(t *trial) func(context.Context) { return newClub(t).run }
	workloads["frontclub"] = func(t *trial) func(context.Context) {
		c := newClub(t)
		f := t.newFronts(c.passFile(holder(0)), 10)
		c.front = &f
		return f.crashing(c.run)
	}
}

const currency = "hours"

// club is an app with members. Each may go `opening` below 0, so its records are judged as those of `payments` are.
type club struct {
	*trial
	owner   *ringcohort.Client
	members []*ringcohort.Client
	front   *anyFront // if set, the first member also pays and reads through it
}

func newClub(t *trial) club {
	file := t.dir + "/members.json"
	sh(t.bin, "invite", "app", filepath.Base(t.dir)+"-members", "--members", "--steward", t.stewards[0], "--out", file)
	c := club{trial: t, owner: openBlank(file)}
	for i := range ledgerAccounts {
		c.members = append(c.members, get(c.admit(holder(i))))
	}
	return c
}

func (c club) passFile(name string) string { return c.dir + "/" + url.PathEscape(name) + ".pass" }

// run has members pay each other and read their histories, while guests join, pay, and are removed in mid-payment.
func (c club) run(ctx context.Context) {
	var addresses []string
	defer c.owner.Close()
	var all sync.WaitGroup
	for _, member := range c.members {
		defer member.Close()
		addresses = append(addresses, member.Address())
		all.Go(func() { repeat(ctx, time.Second, func(n int) { _ = c.pay(member, n) }) }) // pay records its outcome
	}
	all.Go(func() { repeat(ctx, 300*time.Millisecond, c.tail) })
	repeat(ctx, 3*time.Second, func(n int) {
		name := fmt.Sprint("guest", n)
		if guest, err := c.admit(name); c.served("admitting "+name, err) {
			defer guest.Close()
			addresses = append(addresses, guest.Address())
			c.expel(name, guest)
		}
	})
	all.Wait()
	c.measure("round_reached_its_case", 5, float64(len(addresses)-ledgerAccounts), unbounded, "guests shut out")
	var sum, lowest int64
	for _, address := range addresses {
		balance := c.audit(address)
		sum, lowest = sum+balance, min(lowest, balance)
	}
	c.measure("currency_sums_to_0", 0, float64(sum), 0, "the sum of %d balances", len(addresses))
	c.measure("credit_limit_binds", 0, float64(-lowest), opening, "the largest debt")
}

func (c club) admit(name string) (*ringcohort.Client, error) {
	invitation, err := c.owner.Invite(context.Background(), name, 0)
	if err != nil {
		return nil, err
	}
	c.persist("a grant", func(ctx context.Context) error {
		return c.owner.Grant(ctx, name, ringcohort.Grant{Group: "board", Right: ringcohort.RightPost})
	})
	c.persist("opening an account", func(ctx context.Context) error {
		return c.owner.OpenAccount(ctx, name, ringcohort.Account{Currency: currency, CreditLimit: opening})
	})
	pass, err := ringcohort.Join(context.Background(), invitation.Link, ringcohort.Remember(""))
	if err != nil {
		return nil, err
	}
	_, err = ringcohort.Join(context.Background(), invitation.Link, ringcohort.Remember(""))
	c.expect("invitation_works_once", err != nil, "%s joined twice", name)
	must(pass.Save(c.passFile(name)))
	return ringcohort.Connect(pass, ringcohort.Remember(""))
}

// paymentID has all that an entry of a history must repeat.
func paymentID(p ringcohort.Payment) string {
	return fmt.Sprintf("%.8s>%.8s:%d#%s", p.From, p.To, p.Amount, p.Note)
}

// pay resends until it is answered or denied.
func (c club) pay(payer *ringcohort.Client, n int) error {
	from, to, amount := payer.Address(), payer.Address(), 1+rand.Int64N(60)
	for to == from {
		to = c.members[rand.N(len(c.members))].Address()
	}
	note := fmt.Sprint(n)
	p := payment{ID: paymentID(ringcohort.Payment{From: from, To: to, Amount: amount, Note: note}), Code: "unknown", Amounts: map[string]int64{from: -amount, to: amount}, Start: now()}
	inGo := func() error {
		_, err := payer.Pay(context.Background(), to, amount, currency, ringcohort.RequestID(p.ID), ringcohort.Note(note))
		return err
	}
	var err error
	if _, ended := until(5*time.Minute, func() bool {
		if c.usesFront(payer) {
			err = c.front.pay(p.ID, to, amount, note)
		} else {
			err = inGo()
		}
		return codeOf(err) != "unavailable" && codeOf(err) != "unknown"
	}); ended {
		p.Code = codeOf(err)
	}
	p.End = now()
	c.expect("retries_succeed", answered(p.Code) || errors.Is(err, ringcohort.ErrDenied) && !slices.Contains(c.members, payer), "%s: %v", p.ID, err)
	c.note(func(e *evidence) { e.Payments = append(e.Payments, p) })
	if err == nil && c.usesFront(payer) { // the histories show if it applies again
		c.persist("a payment's resend", func(context.Context) error { return inGo() })
	}
	return err
}

// expel removes or resets a guest who is paying. Its running client must then be denied everything, and the others nothing.
func (c club) expel(name string, guest *ringcohort.Client) {
	key := "{board}" + name
	post := func(ctx context.Context) error { _, err := guest.Put(ctx, key, []byte(name)); return err }
	c.persist("a post", post)
	paying, stop := context.WithCancel(context.Background())
	var payer sync.WaitGroup
	payer.Go(func() { repeat(paying, 100*time.Millisecond, func(n int) { _ = c.pay(guest, n) }) }) // pay records its outcome
	resets := rand.N(3) == 0
	fault("remove a member")
	c.persist("removing "+name, func(ctx context.Context) error {
		if resets {
			_, err := c.owner.ResetMember(ctx, name, 0)
			return err
		}
		return c.owner.RemoveMember(ctx, name, "")
	})
	stop()
	payer.Wait()
	_, read := guest.Get(context.Background(), key)
	errs, allowed := []error{read, post(context.Background()), c.pay(guest, -1)}, 0.0
	for _, err := range errs {
		if err == nil {
			allowed++
		}
	}
	c.measure("removed_pass_is_refused", 0, allowed, 0, "of a get, a put and a payment by %s (%.11v), served", name, errs)
	var got ringcohort.Result
	if c.persist("reading a post", func(ctx context.Context) (err error) { got, err = c.members[0].Get(ctx, key); return err }) {
		c.expect("posts_keep_their_authors", string(got.Value) == name && got.Author == guest.Address(), "%s: %+v", key, got)
	}
}

func entriesOf(h ringcohort.History) (all []entry) {
	for _, p := range h.Entries {
		all = append(all, entry{p.ID, paymentID(p)})
	}
	return all
}

func (c club) tail(n int) {
	member := c.members[n%len(c.members)]
	p := page{Key: member.Address(), Kind: "tail", Last: 1 + rand.N(10), Start: now()}
	if h, err := c.newest(member, p.Last); c.served("a history", err) {
		p.End, p.Entries, p.More = now(), entriesOf(h), h.More
		c.note(func(e *evidence) { e.Pages = append(e.Pages, p) })
	}
}

// audit has the owner read an account's whole history and its balance, once all payments have ended.
func (c club) audit(address string) int64 {
	whole := page{Key: address, Kind: "cursor", Start: now()}
	for h, before := (ringcohort.History{More: true}), uint64(0); h.More; {
		c.persist("a history", func(ctx context.Context) (err error) {
			h, err = c.owner.History(ctx, address, currency, 200, before)
			return err
		})
		if whole.Entries = append(entriesOf(h), whole.Entries...); h.More {
			before = h.Entries[0].ID
		}
	}
	var b ringcohort.Balance
	c.persist("a balance", func(ctx context.Context) (err error) { b, err = c.owner.Balance(ctx, address, currency); return err })
	whole.End = now()
	closing := whole
	closing.Kind, closing.Last, closing.Balance = "statement", len(whole.Entries), opening+b.Balance
	c.note(func(e *evidence) { e.Pages = append(e.Pages, whole, closing) })
	return b.Balance
}

func (c club) usesFront(member *ringcohort.Client) bool {
	return c.front != nil && member == c.members[0]
}

func (f anyFront) pay(id, to string, amount int64, note string) error {
	op := map[string]any{"op": "pay", "currency": currency, "to": to, "amount": amount, "note": note}
	return f.send(frontCall{"POST", "/v1/txn", http.Header{"Idempotency-Key": {id}}, get(json.Marshal(map[string]any{"ops": []any{op}})),
		[]string{"pay", to, fmt.Sprint(amount), "--currency", currency, "--note=" + note, "--request-id=" + id}}, new(any))
}

func (c club) newest(member *ringcohort.Client, last int) (ringcohort.History, error) {
	if !c.usesFront(member) {
		return member.History(context.Background(), "", currency, last, 0)
	}
	var reply struct {
		Entries []struct {
			ID             uint64 `json:",string"`
			From, To, Note string
			Amount         int64
		}
		More bool
	}
	err := c.front.send(frontCall{method: "GET", path: "/v1/history", args: []string{"history"}}.with("currency", currency).with("last", last), &reply)
	h := ringcohort.History{More: reply.More}
	for _, e := range reply.Entries {
		h.Entries = append(h.Entries, ringcohort.Payment{ID: e.ID, From: e.From, To: e.To, Amount: e.Amount, Note: e.Note})
	}
	return h, err
}
