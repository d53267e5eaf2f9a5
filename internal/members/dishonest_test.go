package members_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/members"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// edits are ways to spoil a transaction, by name.
type edits map[string]func(*wire.Txn)

func (r *rogue) tries(body wire.Txn, all edits) {
	r.t.Helper()
	for _, what := range slices.Sorted(maps.Keys(all)) {
		r.isDenied(what, edited(r.own(body), all[what]))
	}
}

func retell(t *wire.Txn, edit func(*txn.Payment)) {
	for j := 2; j < txn.PaymentOps; j++ {
		entry := txn.ParsePayment(t.Ops[j].Value)
		edit(&entry)
		t.Ops[j].Value = entry.Encode()
	}
}

func setAmount(amount int64) func(*wire.Txn) {
	return func(t *wire.Txn) {
		t.Ops[0].Amount, t.Ops[1].Amount = -amount, amount
		retell(t, func(p *txn.Payment) { p.Amount = amount })
	}
}

func only(op wire.Op) func(*wire.Txn) {
	return func(t *wire.Txn) { t.Checks, t.Ops = nil, []wire.Op{op} }
}

func TestAMemberCannotMint(t *testing.T) {
	everyWay(t, func(t *testing.T, c *club) {
		require.NoError(t, c.admin.OpenAccount(t.Context(), "eve", members.Account{Currency: "straw", CreditLimit: 1000}))
		defer c.unchanged()()
		payment, straw := c.draft(c.eve, pay(c.bo, 5)), pay(c.bo, 5)
		straw.Currency = "straw"
		cheap, funds := c.draft(c.eve, straw), payment.Ops[0].Name
		c.rogue(c.eve.File).tries(payment, edits{
			"a lone credit":            func(t *wire.Txn) { t.Ops = t.Ops[1:2] },
			"unequal amounts":          func(t *wire.Txn) { t.Ops[0].Amount = -1 },
			"a second credit":          func(t *wire.Txn) { t.Ops = append(t.Ops, t.Ops[1]) },
			"a negative amount":        setAmount(-5),
			"a huge amount":            setAmount(1 << 62),
			"no floor":                 func(t *wire.Txn) { setAmount(500)(t); t.Ops[0].Min = nil },
			"two currencies":           func(t *wire.Txn) { t.Ops[0], t.Ops[2] = cheap.Ops[0], cheap.Ops[2] },
			"a history that overtells": func(t *wire.Txn) { retell(t, func(p *txn.Payment) { p.Amount = 50 }) },
			"a backdated entry":        func(t *wire.Txn) { retell(t, func(p *txn.Payment) { p.Time = 1 }) },
			"a credit that expires":    func(t *wire.Txn) { t.Ops[1].TTL = 1 },
			"a bound on the payee":     func(t *wire.Txn) { t.Ops[1].Max = new(int64(1000)) },
			"an add to her funds":      only(wire.Op{Kind: wire.OpAdd, Name: funds, Amount: 5}),
			"a cut of her limit":       only(wire.Op{Kind: wire.OpAdd, Name: txn.RecordName(funds.Group, txn.RecordLimit, 0), Amount: -5}),
			"a delete of her account":  only(wire.Op{Kind: wire.OpDelete, Name: funds}),
			"an expiry of her account": only(wire.Op{Kind: wire.OpExpire, Name: funds, TTL: 1}),
		})
	})
}

func TestTwoDevicesCannotSpendTheSameMoney(t *testing.T) {
	everyWay(t, func(t *testing.T, c *club) {
		phones := []*simring.App{c.eve, c.Connect(c.eve.File, sim.HostConfig{})}
		var calls []*simring.Call
		for i := range 100 {
			phones[i%2].Timeout = time.Minute
			calls = append(calls, phones[i%2].Go(client.Txn{Ops: []client.Op{pay(c.bo, 30)}}))
		}
		paid := 0
		for _, call := range calls {
			if _, err := call.Wait(); err == nil {
				paid++
			} else {
				require.ErrorIs(t, err, errCheckFailed)
			}
		}
		require.Equal(t, 3, paid)
		require.Equal(t, []int64{-7, 97, -90}, c.books())
		c.must(c.bo.Do(pay(c.eve, 90)))
	})
}

func TestAMemberCannotDebitOrPoseAsAnother(t *testing.T) {
	everyWay(t, func(t *testing.T, c *club) {
		eve, ada := c.rogue(c.eve.File), c.rogue(c.ada.File)
		theft := c.draft(c.ada, pay(c.eve, 1))
		seen := ada.own(theft)
		ada.commits(seen)
		defer c.unchanged()()
		for _, at := range txn.Positions(&seen) { // a replay
			eve.submit(at, ada.sign(seen))
		}
		eve.isDenied("ada's request under eve's pass", ada.own(theft))
		eve.tries(theft, edits{
			"a debit of ada's": func(t *wire.Txn) {
				retell(t, func(p *txn.Payment) { p.Author, p.Pass = t.Acting.Member, t.Acting.Pass })
			},
		})
		eve.tries(c.draft(c.eve, pay(c.bo, 1)), edits{"a payment in ada's name": func(t *wire.Txn) { retell(t, func(p *txn.Payment) { p.Author = addressOf(c.ada) }) }})
		eve.tries(c.draft(c.ada, client.Op{Kind: client.OpDelete, Key: "{diary}monday"}), edits{"acting as ada": func(t *wire.Txn) { t.Acting = c.ada.File.Grant.Acting() }})

		forged := *c.eve.File.Grant.Device
		forged.Member = addressOf(c.ada)
		other := c.Genesis.App("another")
		for what, card := range map[string]wire.Device{
			"an altered pass":    forged,
			"a home-made pass":   identity.AdmitDevice(c.Genesis.ID, eve.trust.Signer(c.eve.File.Signing), forged),
			"another app's pass": identity.AdmitDevice(c.Genesis.ID, eve.trust.Signer(other.Signing), forged),
		} {
			forger := *eve
			forger.file.Grant.Device = &card
			result, _ := forger.submit(c.accountOf(c.ada), forger.sign(forger.own(wire.Txn{App: seen.App, Acting: seen.Acting, Ops: []wire.Op{{Kind: wire.OpWithdraw, Name: seen.Ops[0].Name}}})))
			require.Contains(t, result.Detail, "not signed by its app", what)
		}

		hers := c.must(c.eve.Do(get("{board}list"))).Items[1]
		require.Equal(t, addressOf(c.ada).String(), hers.Author)
		for _, op := range []client.Op{
			{Kind: client.OpRemove, Key: "{board}list", Item: hers.ID},
			{Kind: client.OpReplace, Key: "{board}list", Item: hers.ID, Value: []byte("gin")},
			{Kind: client.OpTrim, Key: "{board}list", Item: hers.ID},
			{Kind: client.OpAppend, Key: "{board}list", Value: []byte("gin"), Keep: 1},
			{Kind: client.OpDelete, Key: "{board}list"},
			{Kind: client.OpExpire, Key: "{board}list", TTL: time.Second},
			{Kind: client.OpDelete, Key: "{board}ada"},
			{Kind: client.OpAdd, Key: "{board}new", Amount: 1},
			appendTo("{board}new", "gin"), put("{board}ada", "gin"), put("{news}today", "sun"),
		} {
			eve.isDenied(string(op.Kind)+" "+op.Key, eve.own(c.draft(c.eve, op)))
		}
		eve.tries(c.draft(c.eve, appendTo("{board}list", "gin")), edits{"ada's byline": func(t *wire.Txn) {
			txn.Byline{Generation: txn.BylineOf(t.Ops[0].Value).Generation, Author: addressOf(c.ada)}.Append(t.Ops[0].Value[:0])
		}})
	})
}

func TestAMemberCannotChangeRights(t *testing.T) {
	everyWay(t, func(_ *testing.T, c *club) {
		note := c.draft(c.eve, put("{den}note", "mine"))
		den := note.Ops[0].Name.Group
		grant, secrets := txn.RecordName(den, txn.RecordGrant, addressOf(c.eve)), txn.RecordName(den, txn.RecordSecrets, 0)
		c.rogue(c.eve.File).tries(note, edits{
			"a put of her grant":       func(t *wire.Txn) { t.Ops[0].Name = grant },
			"a delete of the secrets":  only(wire.Op{Kind: wire.OpDelete, Name: secrets}),
			"a check of her grant":     func(t *wire.Txn) { t.Checks = []wire.Check{{Kind: wire.CheckExists, Name: grant}} },
			"taking it, as guests may": func(t *wire.Txn) { t.Ops = txn.Take(den, addressOf(c.eve)) },
		})
	})
}

func TestAMemberCannotReadAnotherGroup(t *testing.T) {
	everyWay(t, func(t *testing.T, c *club) {
		eve, entry, payment := c.rogue(c.eve.File), c.draft(c.ada, put("{diary}monday", "x")), c.draft(c.eve, pay(c.bo, 1))
		name, group := entry.Ops[0].Name, wire.Name{Group: entry.Ops[0].Name.Group}
		board := c.draft(c.eve, put("{board}eve", "x")).Ops[0].Name.Group
		require.NotEmpty(t, c.rogue(c.ada.File).ask(c.ada.File.Grant.Acting(), wire.Op{Kind: wire.OpGet, Name: name}))
		for _, op := range []wire.Op{
			{Kind: wire.OpGet, Name: name},
			{Kind: wire.OpGet, Name: payment.Ops[1].Name},
			{Kind: wire.OpGet, Name: payment.Ops[3].Name},
			{Kind: wire.OpGet, Name: txn.RecordName(group.Group, txn.RecordSecrets, 0)},
			{Kind: wire.OpGet, Name: txn.RecordName(board, txn.RecordGrant, addressOf(c.ada))},
			{Kind: wire.OpList, Name: txn.RecordName(board, txn.RecordGrant, 0)},
			{Kind: wire.OpList, Name: group},
			{Kind: wire.OpList, Name: group, Amount: wire.WantChanges},
			{Kind: wire.OpList, Name: group, Amount: wire.WantUsage},
			{Kind: wire.OpScan, Name: wire.Name{Group: board}},
		} {
			for _, as := range []*wire.Acting{c.eve.File.Grant.Acting(), c.ada.File.Grant.Acting(), nil} {
				require.Empty(t, eve.ask(as, op), "%+v as %v", op, as)
			}
		}
		eve.tries(entry, edits{
			"a get":   only(wire.Op{Kind: wire.OpGet, Name: name}),
			"a check": func(t *wire.Txn) { t.Checks, t.Ops = []wire.Check{{Kind: wire.CheckExists, Name: name}}, nil },
		})
		eve.tries(payment, edits{"a get of the payee's funds": func(t *wire.Txn) { t.Ops = append(t.Ops, wire.Op{Kind: wire.OpGet, Name: t.Ops[1].Name}) }})
		for _, result := range eve.commits(eve.own(payment)) {
			for _, op := range result.Ops {
				require.Zero(t, op.Number+int64(op.Version+op.Item), "a payment shows nothing of the payee")
			}
		}
		require.Equal(t, wire.WatchBegan, c.lease(c.ada, name))
		require.Equal(t, wire.WatchRefused, c.lease(c.eve, name))
		require.Equal(t, wire.WatchRefused, c.lease(c.eve, wire.WholeGroup(name.Group)))
	})
}

// carriesOn has the honest members use all that eve can reach, each within its 5 s.
func (c *club) carriesOn() {
	c.t.Helper()
	c.must(c.ada.Do(pay(c.bo, 1)))
	c.must(c.bo.Do(pay(c.ada, 1)))
	c.must(c.ada.Do(put("{board}ada", "hers")))
	c.must(c.owner.Do(put("{news}today", "rain")))
	c.must(c.bo.Do(get("{board}list")))
	_, err := c.bo.Members().Balance(c.t.Context(), "", coin)
	require.NoError(c.t, err)
}

func TestAMemberLocksOnlyWhatItMayWrite(t *testing.T) {
	everyWay(t, func(t *testing.T, c *club) {
		eve, payment := c.rogue(c.eve.File), c.draft(c.eve, pay(c.bo, 1))
		drafted := c.draft(c.owner, put("{news}today", ""), put("{board}eve", ""), put("{den}note", "")).Ops
		far := wire.Op{Kind: wire.OpGet}
		for _, op := range []wire.Op{
			{Kind: wire.OpGet, Name: drafted[0].Name},
			drafted[1],
			{Kind: wire.OpGet, Name: txn.RecordName(drafted[2].Name.Group, txn.RecordGrant, addressOf(c.eve))},
			{Kind: wire.OpGet, Name: payment.Ops[0].Name},
		} {
			at := op.Name.Position(payment.App)
			for far.Name.Group[0]++; (far.Name.Position(payment.App)^at)>>63 == 0; {
				far.Name.Group[0]++
			}
			for _, last := range []wire.ID{{}, op.Name.Group, far.Name.Group} {
				body := eve.own(wire.Txn{App: payment.App, Ops: []wire.Op{op, far}, Acting: &wire.Acting{Last: last}})
				result, _ := eve.submit(at, eve.sign(body))
				require.False(t, result.Verdict.Yes(), "%+v", op)
			}
		}
		for _, last := range []wire.ID{{}, payment.Ops[0].Name.Group, payment.Acting.Last} { // abandoned payments
			payment.Acting.Last = last
			result, _ := eve.submit(c.accountOf(c.bo), eve.sign(eve.own(payment)))
			require.NotEqual(t, wire.VerdictYes, result.Verdict)
			eve.submit(c.accountOf(c.eve), eve.sign(eve.own(payment)))
		}
		c.carriesOn()
		if owed := -c.books()[2]; owed > 0 {
			c.must(c.bo.Do(pay(c.eve, owed)))
		}
	})
}

func TestAMemberCannotSpoilAListOrTakeARequestID(t *testing.T) {
	everyWay(t, func(t *testing.T, c *club) {
		eve := c.rogue(c.eve.File)
		eve.commits(edited(eve.own(c.draft(c.eve, appendTo("{board}list", "gin"))), func(t *wire.Txn) {
			t.Ops[0].Label[40]++
			t.Ops[0].Value[40]++
		}))
		items := c.must(c.bo.Do(get("{board}list"))).Items
		junk := items[len(items)-1]
		require.Equal(t, "milk", string(items[1].Value))
		require.ErrorIs(t, junk.Unreadable, client.ErrUnreadable)
		require.Equal(t, addressOf(c.eve).String(), junk.Author)
		require.Contains(t, c.keysOf(c.bo, "board"), "{board}list")
		c.must(c.owner.Do(client.Op{Kind: client.OpRemove, Key: "{board}list", Item: junk.ID}))

		hers := c.draft(c.ada, put("{board}ada", "hers"))
		eve.tries(c.draft(c.eve, put("{board}eve", "x")), edits{
			"ada's id":            func(t *wire.Txn) { t.ID = hers.ID },
			"a withdrawal of her": func(t *wire.Txn) { t.ID, t.Ops = hers.ID, []wire.Op{{Kind: wire.OpWithdraw, Name: t.Ops[0].Name}} },
		})
		for _, member := range []*simring.App{c.eve, c.ada, c.owner} {
			c.must(member.Go(client.Txn{RequestID: "dues", Ops: []client.Op{put("{board}dues/"+member.ID().String(), "paid")}}).Wait())
		}
	})
}

func TestAMemberCannotPassItsBudget(t *testing.T) {
	everyWay(t, func(t *testing.T, c *club) {
		group := c.Now().String()
		require.NoError(t, c.admin.Grant(t.Context(), "eve", members.Grant{Group: group, Right: client.RightWrite, BudgetBytes: 50_000}))
		list, value, large := "{"+group+"}list", "{"+group+"}value", strings.Repeat("x", 20_000)
		for range 2 {
			c.must(c.eve.Do(appendTo(list, large)))
			c.must(c.eve.Do(put(value, large)))
			_, err := c.eve.Do(appendTo(list, large))
			require.ErrorIs(t, err, errFull)
			c.must(c.owner.Do(client.Op{Kind: client.OpDelete, Key: list}, client.Op{Kind: client.OpExpire, Key: value, TTL: time.Millisecond}))
			c.Run(10 * time.Second) // which gives it all back
		}
	})
}

func TestAFloodStoresLittleAndHoldsNobodyUp(t *testing.T) {
	everyWay(t, func(t *testing.T, c *club) {
		require.NoError(t, c.admin.Grant(t.Context(), "eve", members.Grant{Group: "den", Right: client.RightWrite, BudgetBytes: 1000}))
		eve, theirs, own := c.rogue(c.eve.File), c.draft(c.ada, put("{diary}monday", "x")), c.draft(c.eve, put("{den}note", "x"))
		own.Checks = []wire.Check{{Kind: wire.CheckVersion, Name: own.Ops[0].Name, Version: 1}}
		diary, den := c.owner.Position("diary"), c.owner.Position("den")
		before := c.storedAt(diary)
		for i := range 3000 {
			body, at := eve.own(theirs), diary
			switch i % 6 {
			case 0:
			case 1:
				body.Ops = []wire.Op{{Kind: wire.OpWithdraw, Name: body.Ops[0].Name}}
			case 2:
				body.Ops, body.Acting.Last = txn.Lend(wire.ID{byte(i), 1}, body.Ops[0].Name.Group, 1), wire.ID{byte(i), 1}
			default:
				body, at = eve.own(own), den
			}
			eve.courier.Submit(at, eve.sign(body), func(courier.Delivery) {})
		}
		for range 4 {
			c.carriesOn()
		}
		require.LessOrEqual(t, c.storedAt(diary), before)
		require.Less(t, c.storedAt(den), 150_000)
	})
}

func TestARemovedMemberIsOut(t *testing.T) {
	everyWay(t, func(t *testing.T, c *club) {
		for _, resets := range []bool{true, false} {
			old := c.eve
			eve, payment, post := c.rogue(old.File), c.draft(old, pay(c.bo, 1)), c.draft(old, put("{board}eve", "x"))
			c.must(old.Do(get("{board}ada")))
			eve.submit(c.accountOf(old), eve.sign(eve.own(payment))) // it is pending
			if resets {
				c.eve = c.accept(c.admin.Reset(t.Context(), "eve", 0))
			} else {
				require.NoError(t, c.admin.Remove(t.Context(), "eve", ""))
				c.eve = c.enrol("eve", members.Returning) // which must not bring the old pass back
			}
			require.Equal(t, addressOf(old), addressOf(c.eve))
			c.must(c.ada.Do(put("{board}ada", "hers")))
			stored := c.rogue(c.ada.File).ask(c.ada.File.Grant.Acting(), wire.Op{Kind: wire.OpGet, Name: c.draft(c.ada, put("{board}ada", "")).Ops[0].Name})
			require.Greater(t, txn.BylineOf(stored[0].Value).Generation, txn.BylineOf(post.Ops[0].Value).Generation)
			require.Equal(t, "hers", string(c.must(c.bo.Do(get("{board}ada"))).Value))
			require.Equal(t, "milk", string(c.must(c.eve.Do(get("{board}list"))).Items[1].Value))

			check := c.unchanged()
			eve.isDenied("a payment", eve.own(payment))
			eve.isDenied("a post", eve.own(c.draft(c.eve, put("{board}new", "x"))))
			for _, op := range []client.Op{get("{board}ada"), put("{board}new", "x"), pay(c.bo, 1)} {
				_, err := old.Do(op)
				require.ErrorIs(t, err, errDenied)
			}
			check()
		}
	})
}

func TestARemovalOutlastsARestartAndAHandoff(t *testing.T) {
	t.Parallel()
	c := newClub(t, 1)
	require.NoError(t, c.admin.Remove(t.Context(), "eve", ""))
	for _, p := range slices.Clone(c.Peers) {
		p.Restart()
	}
	epoch := c.Arc(0).Epoch
	c.Join(simring.PeerConfig{})
	c.Peers[0].Leave()
	require.True(t, c.Await(5*time.Minute, func() bool { return c.Arc(0).Epoch > epoch && !slices.Contains(c.Voters(0), c.Peers[0]) }))
	_, err := c.eve.Do(pay(c.bo, 1))
	require.ErrorIs(t, err, errDenied)
	c.carriesOn()
}

func TestAnInvitationWorksOnce(t *testing.T) {
	everyWay(t, func(t *testing.T, c *club) {
		invitation, err := c.admin.Invite(t.Context(), c.Now().String(), 0)
		require.NoError(t, err)
		guest, err := client.ParseLink(invitation.Link)
		require.NoError(t, err)
		key := client.Record{Kind: txn.RecordGrant, Of: client.Roster, Member: guest.Grant.Acting().Member}.Key()
		take := []client.Op{get(key), {Kind: client.OpDelete, Key: key}}
		phones := []*simring.App{c.Connect(guest, sim.HostConfig{}), c.Connect(guest, sim.HostConfig{})}

		thief, taking := c.rogue(guest), c.draft(phones[0], take...)
		require.Empty(t, thief.ask(guest.Grant.Acting(), taking.Ops[0]))
		thief.tries(taking, edits{
			"a get alone":       only(taking.Ops[0]),
			"one that may fail": func(t *wire.Txn) { t.Checks = []wire.Check{{Kind: wire.CheckExists}} },
		})

		first, second := phones[0].Go(client.OnRecords(client.Txn{Ops: take})), phones[1].Go(client.OnRecords(client.Txn{Ops: take}))
		_, one := first.Wait()
		_, other := second.Wait()
		require.NotEqual(t, one == nil, other == nil, "%v, %v", one, other)
		_, err = c.Accept(t.Context(), invitation.Link, sim.HostConfig{})
		require.ErrorIs(t, err, errNotFound)
	})
}
