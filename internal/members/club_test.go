package members_test

import (
	"cmp"
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lab/liars"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/members"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const coin = "coin"

var (
	errDenied      = &client.Error{Code: client.CodeDenied}
	errCheckFailed = &client.Error{Code: client.CodeCheckFailed}
	errNotFound    = &client.Error{Code: client.CodeNotFound}
	errFull        = &client.Error{Code: client.CodeFull}
	errInvalid     = &client.Error{Code: client.CodeInvalid}
)

// club has honest ada and bo, and dishonest eve. Each may spend 100 coins, post to {board} and read {news}.
// Only ada may use {diary}, and only eve {den}.
type club struct {
	*simring.Ring
	t                   *testing.T
	owner, ada, bo, eve *simring.App
	admin               *members.App
	lies                map[wire.Key]string
}

func newRing(t *testing.T, arcs uint) *club { return seededRing(t, arcs, 1) }

func seededRing(t *testing.T, arcs uint, seed uint64) *club {
	c := &club{t: t, lies: map[wire.Key]string{}}
	peers := simring.Servers(4)
	for i := range peers {
		peers[i].Wrap = func(p *simring.Peer, h host.Host, build func(host.Host) host.Machine) host.Machine {
			behaviour := func() string { return c.lies[p.ID()] }
			return liars.Wrap(liars.Config{Trust: p.Trust, Signer: p.Signer, Behaviour: behaviour, Accomplice: func(wire.Key) bool { return false }}, h, build)
		}
	}
	var err error
	c.Ring, err = simring.New(simring.Config{World: sim.Config{Seed: seed}, Peers: peers, Arcs: arcs, Settings: wire.Settings{Voters: 4, ArcPeers: 6}})
	require.NoError(t, err)
	c.owner = c.NewOwner("club")
	c.admin = c.owner.Members()
	c.Run(3 * time.Second)
	return c
}

func newClub(t *testing.T, arcs uint) *club { return newRing(t, arcs).furnished() }

func (c *club) furnished() *club {
	c.must(c.owner.Do(appendTo("{board}list", "welcome"), put("{news}today", "rain")))
	c.ada, c.bo, c.eve = c.enrol("ada"), c.enrol("bo"), c.enrol("eve")
	c.grant("ada", "diary", client.RightWrite)
	c.grant("eve", "den", client.RightWrite)
	c.must(c.ada.Do(put("{diary}monday", "secret"), put("{board}ada", "hers"), appendTo("{board}list", "milk")))
	c.must(c.ada.Do(pay(c.bo, 7)))
	c.Run(time.Second)
	return c
}

func (c *club) enrol(name string, options ...members.InviteOption) *simring.App {
	phone := c.accept(c.admin.Invite(c.t.Context(), name, 0, options...))
	c.grant(name, "board", client.RightPost)
	c.grant(name, "news", client.RightRead)
	require.NoError(c.t, c.admin.OpenAccount(c.t.Context(), name, members.Account{Currency: coin, CreditLimit: 100}))
	return phone
}

func (c *club) accept(invitation members.Invitation, err error) *simring.App {
	require.NoError(c.t, err)
	phone, err := c.Accept(c.t.Context(), invitation.Link, sim.HostConfig{})
	require.NoError(c.t, err)
	return phone
}

func (c *club) grant(name, group string, right client.Right) {
	require.NoError(c.t, c.admin.Grant(c.t.Context(), name, members.Grant{Group: group, Right: right}))
}

func (c *club) must(reply client.Reply, err error) client.Result {
	c.t.Helper()
	require.NoError(c.t, err)
	return reply.Results[0]
}

// everyWay runs an attack, which must bear repeating, in each of four settings. The books must balance after it.
func everyWay(t *testing.T, attack func(*testing.T, *club)) {
	t.Parallel()
	for name, run := range map[string]func(*testing.T) *club{
		"in one arc":  func(t *testing.T) *club { return newClub(t, 1) },
		"across arcs": spreadClub,
		"through a split": func(t *testing.T) *club {
			c := newClub(t, 1)
			require.Equal(t, "*", c.Arc(0).Arc)
			for range 24 {
				c.Join(simring.PeerConfig{Metered: true})
			}
			for end := c.Elapsed() + 10*time.Minute; c.Arc(0).Arc == "*"; attack(t, c) {
				require.Less(t, c.Elapsed(), end, "the arc has not split")
			}
			return c
		},
		"under a lying coordinator": func(t *testing.T) *club {
			c := spreadClub(t)
			c.lies[c.Coordinator(c.accountOf(c.eve)).ID()] = "equivocate"
			return c
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := run(t)
			attack(t, c)
			c.books()
		})
	}
}

func spreadClub(t *testing.T) *club { return spread(t, (*club).furnished) }

// spread sets a club up on eight arcs, in the first world that draws eve's account and bo's into different ones.
func spread(t *testing.T, setUp func(*club) *club) *club {
	for seed := uint64(1); ; seed++ {
		if c := setUp(seededRing(t, 8, seed)); c.Arc(c.accountOf(c.eve)).Arc != c.Arc(c.accountOf(c.bo)).Arc {
			return c
		}
		require.Less(t, seed, uint64(20))
	}
}

func addressOf(member *simring.App) wire.ShortID { return member.File.Grant.Acting().Member }

func (c *club) accountOf(member *simring.App) ring.Position {
	return c.owner.Position(client.AccountGroup(addressOf(member), coin))
}

// books checks that the balances sum to 0, keep their limits and equal their histories, and gives them.
func (c *club) books() []int64 {
	c.t.Helper()
	balances := c.balancesOf(c.ada, c.bo, c.eve)
	require.Zero(c.t, balances[0]+balances[1]+balances[2])
	return balances
}

// balancesOf reads in one transaction, since an abandoned payment may be finished between two.
func (c *club) balancesOf(holders ...*simring.App) (balances []int64) {
	c.t.Helper()
	var gets []client.Op
	for _, member := range holders {
		for _, kind := range []txn.RecordKind{txn.RecordFunds, txn.RecordLimit, txn.RecordHistory} {
			record := client.Record{Kind: kind, Of: client.AccountGroup(addressOf(member), coin)}
			gets = append(gets, client.Op{Kind: client.OpGet, Key: record.Key(), Limit: client.MaxPageItems})
		}
	}
	reply, err := c.owner.Go(client.OnRecords(client.Txn{Ops: gets})).Wait()
	require.NoError(c.t, err)
	for account := range slices.Chunk(reply.Results, 3) {
		funds, limit, history := account[0].Number, account[1].Number, account[2].Items
		var told int64
		for _, item := range history {
			var p client.PaymentRecord
			require.NoError(c.t, json.Unmarshal(item.Value, &p))
			if told += p.Amount; p.From == addressOf(holders[len(balances)]) {
				told -= 2 * p.Amount
			}
		}
		require.Equal(c.t, told, funds-limit)
		require.EqualValues(c.t, 100, limit)
		require.GreaterOrEqual(c.t, funds, int64(0))
		balances = append(balances, funds-limit)
	}
	return balances
}

// unchanged gives a check that the money, and the keys that eve may not change, are as they are now.
func (c *club) unchanged() (check func()) {
	state := func() []any {
		all := []any{c.books()}
		for _, key := range []string{"{board}list", "{board}ada", "{board}new", "{news}today", "{diary}monday"} {
			all = append(all, c.must(c.owner.Do(get(key))))
		}
		return all
	}
	before := state()
	return func() { require.Equal(c.t, before, state()) }
}

func get(key string) client.Op { return client.Op{Kind: client.OpGet, Key: key} }

func put(key, value string) client.Op {
	return client.Op{Kind: client.OpPut, Key: key, Value: []byte(value)}
}

func appendTo(key, value string) client.Op {
	return client.Op{Kind: client.OpAppend, Key: key, Value: []byte(value)}
}

func pay(to *simring.App, amount int64) client.Op {
	return client.Op{Kind: client.OpPay, Currency: coin, To: addressOf(to).String(), Amount: amount}
}

// draft is the transaction that a client would send, as a holder would see it. It is never delivered.
func (c *club) draft(by *simring.App, ops ...client.Op) (body wire.Txn) {
	c.t.Helper()
	phone := c.Connect(by.File, sim.HostConfig{})
	defer phone.Kill()
	phone.Intercept(func(_ host.Addr, m wire.Message) wire.Message {
		if submit, ok := m.(*wire.Submit); ok && submit.Entries[0].Step == wire.StepVote {
			body = submit.Entries[0].Signed.Txns[0]
			return nil
		}
		return m
	})
	call := phone.Go(client.OnRecords(client.Txn{Ops: ops}))
	require.True(c.t, c.RunUntil(time.Minute, func() bool { return body.Ops != nil }), "%v", call.Err)
	return body
}

func edited(body wire.Txn, edit func(*wire.Txn)) wire.Txn {
	var own wire.Txn
	if err := wire.Parse(wire.Bytes(&body), &own); err != nil {
		panic(err)
	}
	edit(&own)
	return own
}

// rogue signs whatever it likes with a file's key, and carries it itself.
type rogue struct {
	*club
	file    client.App
	trust   *identity.Trust
	courier *courier.Courier
}

func (c *club) rogue(file *client.App) *rogue {
	trust, err := identity.NewTrust(c.Genesis.Scheme, file.Charters...)
	require.NoError(c.t, err)
	r := &rogue{club: c, file: *file, trust: trust}
	c.World.Add(sim.HostConfig{Name: "rogue", Grant: &file.Grant}).Start(func(h host.Host, _ kv.Disk) host.Machine {
		r.courier = courier.New(courier.Config{Host: h, Trust: trust, Directory: lineage.NewDirectory(trust, 64), Seeds: func(ring.Position) []wire.Hint { return file.Peers }})
		return r.courier
	})
	return r
}

// own makes a transaction a new one of the rogue's, bylines included.
func (r *rogue) own(body wire.Txn) wire.Txn {
	return edited(body, func(t *wire.Txn) {
		seed, last := r.NewSeed(), t.Acting.Last
		t.ID, t.Acting = txn.OwnID(&r.file.Grant, wire.ID(seed[:])), r.file.Grant.Acting()
		t.Acting.Last, t.Born = last, wire.TimeOf(r.Now())
		t.Deadline = t.Born.Add(20 * time.Second)
		for _, op := range t.Ops {
			for _, blob := range []wire.Blob{op.Label, op.Value} {
				if len(blob) > 0 && !txn.IsRecord(op.Name) {
					txn.Byline{Generation: txn.BylineOf(blob).Generation, Author: t.Acting.Member}.Append(blob[:0])
				}
			}
		}
	})
}

func (r *rogue) await(begin func(func(courier.Delivery)) *courier.Errand) (got *courier.Delivery) {
	r.t.Helper()
	begin(func(d courier.Delivery) { got = &d })
	require.True(r.t, r.RunUntil(time.Minute, func() bool { return got != nil }), "no answer")
	return got
}

func (r *rogue) sign(body wire.Txn, evidence ...wire.Receipt) wire.Entry {
	return wire.Entry{Step: wire.StepVote, Signed: txn.Sign(r.trust, r.trust.Signer(r.file.Signing), &r.file.Grant, body), Evidence: evidence}
}

// submit gives a result with no verdict if voters would not admit the entry. They must then refuse a block that has it too.
func (r *rogue) submit(at ring.Position, entry wire.Entry) (wire.Result, wire.Receipt) {
	r.t.Helper()
	d := r.await(func(done func(courier.Delivery)) *courier.Errand {
		errand := r.courier.Submit(at, entry, done)
		errand.Insists = true
		return errand
	})
	if d.Refusal != nil {
		_, err := txn.AdmitBlock(r.trust, r.courier.Directory(), d.Cohort.Arc.Arc, []wire.Entry{entry}, wire.TimeOf(r.Now()))
		require.Error(r.t, err)
		return wire.Result{Detail: d.Refusal.Detail}, wire.Receipt{}
	}
	return d.Receipt.Results[0].Result, txn.Evidence(&d.Receipt)
}

// push asks every arc twice, showing the yeses so far, and gives their last answers. It resolves nothing.
func (r *rogue) push(body wire.Txn) (results []wire.Result) {
	r.t.Helper()
	var yeses []wire.Receipt
	positions := txn.Positions(&body)
	for _, at := range slices.Concat(positions, positions) {
		result, receipt := r.submit(at, r.sign(body, yeses...))
		if results = append(results, result); result.Verdict.Yes() {
			yeses = append(yeses, receipt)
		} else if result.Verdict == 0 || result.Verdict.No() {
			return []wire.Result{result}
		}
	}
	return results[len(positions):]
}

func (r *rogue) isDenied(what string, body wire.Txn) {
	r.t.Helper()
	results := r.push(body)
	denies := func(result wire.Result) bool {
		return result.Verdict == 0 || result.Verdict == wire.VerdictDenied || result.Verdict == wire.VerdictUngranted
	}
	require.True(r.t, slices.ContainsFunc(results, denies), "%s: %+v", what, results)
}

func (r *rogue) commits(body wire.Txn) []wire.Result {
	r.t.Helper()
	results := r.push(body)
	require.False(r.t, slices.ContainsFunc(results, func(result wire.Result) bool { return !result.Verdict.Yes() }), "%+v", results)
	return results
}

// ask gives nothing if the query is denied, or not admitted.
func (r *rogue) ask(as *wire.Acting, op wire.Op) []wire.OpResult {
	r.t.Helper()
	q := wire.Query{App: r.file.Grant.Card.App, Ops: []wire.Op{op}, Acting: as}
	at := op.Name.Position(q.App)
	if op.Kind == wire.OpScan {
		at = 0
	}
	var answer *wire.Answer
	defer r.courier.Read(at, q, func(d courier.Delivery) { answer = cmp.Or(d.Answer, &wire.Answer{}) }).Cancel()
	r.RunUntil(host.RequestTimeout, func() bool { return answer != nil })
	return cmp.Or(answer, &wire.Answer{}).Ops
}

// storedAt counts a peer's bytes at one position.
func (c *club) storedAt(at ring.Position) (bytes int) {
	for _, within := range txn.Ranges(ring.ArcAt(at, ring.MaxDepth)) {
		c.Peers[0].Disk().Scan(within, func(key, value []byte) bool {
			bytes += len(key) + len(value)
			return true
		})
	}
	return bytes
}

// hinted keeps the last hint that a host has had.
type hinted struct{ event wire.WatchEvent }

func (h *hinted) LinkDown(wire.Key) {}

func (h *hinted) Receive(_ host.Sender, m wire.Message) {
	if hint, ok := m.(*wire.WatchHint); ok {
		h.event = hint.Event
	}
}

// lease gives a voter's answer to a member that asks for hints about a key.
func (c *club) lease(member *simring.App, name wire.Name) wire.WatchEvent {
	r, at, heard := c.rogue(member.File), name.Position(member.Client.App()), &hinted{}
	cohort := r.await(func(done func(courier.Delivery)) *courier.Errand { return r.courier.Locate(at, true, done) }).Cohort
	c.World.Add(sim.HostConfig{Grant: &member.File.Grant}).Start(func(h host.Host, _ kv.Disk) host.Machine {
		h.Send(c.Voters(at)[0].Addr(), &wire.Watch{Cohort: cohort.ID, Lease: 1, Names: []wire.Name{name}})
		return heard
	})
	if c.Run(time.Second); heard.event == wire.WatchMoved {
		return c.lease(member, name)
	}
	return heard.event
}

func (c *club) keysOf(member *simring.App, group string) (keys []string) {
	var page *client.Page
	member.Client.List(group, "", 0, member.Timeout, func(p client.Page, err error) {
		require.NoError(c.t, err)
		page = &p
	})
	require.True(c.t, c.RunUntil(time.Minute, func() bool { return page != nil }))
	for _, entry := range page.Entries {
		keys = append(keys, entry.Key)
	}
	return keys
}
