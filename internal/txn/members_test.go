package txn_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// member is a pass, whose account has the currency 1.
type member struct {
	wire.Grant
	signer  identity.Signer
	account wire.ID
}

func (a testArc) member(id wire.ShortID) *member {
	signer := identity.Ed25519.Signer(identity.Seed{9, byte(id)})
	pass := identity.AdmitDevice(a.Trust.Ring, a.Signer, wire.Device{Key: signer.Key(), Member: id})
	return &member{wire.Grant{Card: a.Grant.Card, Device: &pass}, signer, txn.AccountGroup(1, id)}
}

func (m *member) record(kind txn.RecordKind) wire.Name { return txn.RecordName(m.account, kind, 0) }

func (m *member) grant(budget int64) wire.Op {
	rights := txn.Rights{Right: txn.RightAccount, Pass: m.Acting().Pass, Budget: budget}
	return put(txn.RecordName(m.account, txn.RecordGrant, m.Device.Member), string(rights.Encode()))
}

func (m *member) revoke() wire.Op { return wire.Op{Kind: wire.OpDelete, Name: m.grant(0).Name} }

func (a testArc) payment(from, to *member, amount int64) wire.Txn {
	entry := txn.Payment{Byline: txn.Byline{Author: from.Device.Member}, To: to.Device.Member, Amount: amount, Pass: from.Acting().Pass}
	t := a.request(take(from.record(txn.RecordFunds), amount), add(to.record(txn.RecordFunds), amount),
		wire.Op{Kind: wire.OpInsert, Name: from.record(txn.RecordHistory), Value: entry.Encode()},
		wire.Op{Kind: wire.OpInsert, Name: to.record(txn.RecordHistory), Value: entry.Encode()})
	t.ID, t.Acting, t.Checks = txn.OwnID(&from.Grant, t.ID), from.Acting(), []wire.Check{{Kind: wire.CheckExists, Name: t.Ops[1].Name}}
	t.Acting.Last = to.account
	return t
}

func (a testArc) signedBy(m *member, t wire.Txn) wire.Entry {
	return wire.Entry{Step: wire.StepVote, Signed: txn.Sign(a.Trust, m.signer, &m.Grant, t)}
}

// Coordinators that side with a member may put any admitted step anywhere, any number of times, with any of the evidence.
func TestNoOrderOfStepsGrantsAndSplitsMakesOrLosesMoney(t *testing.T) {
	t.Parallel()
	paid := 0
	for seed := range uint64(12) {
		random, owner := rand.New(rand.NewPCG(seed, 0)), newArc(t, ring.Arc{})
		arcs, all := []testArc{owner}, []*member{owner.member(1), owner.member(2), owner.member(3), owner.member(4)}
		arcAt := func(at ring.Position) testArc {
			return arcs[slices.IndexFunc(arcs, func(a testArc) bool { return a.Context.Arc.Contains(at) })]
		}
		arcOf := func(m *member) testArc { return arcAt(wire.Name{Group: m.account}.Position(m.Card.App)) }
		for _, m := range all {
			owner.do(m.grant(1<<20), add(m.record(txn.RecordFunds), 10))
		}
		var sent []wire.Entry
		heard := map[int][]wire.Receipt{}
		step := func(n int, kind wire.Step, at ring.Position, shown func(wire.Receipt) bool) {
			entry := sent[n]
			if kind != wire.StepVote {
				entry = txn.Unsigned(kind, entry.Signed.Txns[0])
			}
			entry.Evidence = slices.DeleteFunc(slices.Clone(heard[n]), func(r wire.Receipt) bool { return !shown(r) })
			if a := arcAt(at); a.Admit(entry) == nil {
				heard[n] = append(heard[n], txn.Evidence(&a.Commit(entry)[0]))
			}
		}
		for range 300 {
			i := random.IntN(len(all))
			switch m, move := all[i], random.IntN(20); {
			case move < 3 || len(sent) == 0:
				sent = append(sent, owner.signedBy(m, owner.payment(m, all[(i+1+random.IntN(3))%len(all)], 1+random.Int64N(6))))
			case move < 6:
				arcOf(m).do([]wire.Op{m.grant(1 << 20), m.grant(1), m.revoke()}[move-3])
			case move == 6 && len(arcs) < 8:
				for _, half := range arcOf(m).Split() {
					arcs = slices.Insert(arcs, 0, testArc{half, owner.requests})
				}
			default:
				n := max(len(sent)-1-random.IntN(3), 0)
				step(n, []wire.Step{wire.StepVote, wire.StepVote, wire.StepResolve, wire.StepProbe}[random.IntN(4)],
					txn.Positions(&sent[n].Signed.Txns[0])[random.IntN(2)], func(wire.Receipt) bool { return random.IntN(3) > 0 })
			}
		}
		for _, a := range arcs {
			a.Time = a.Time.Add(30 * time.Second)
		}
		for _, kind := range []wire.Step{wire.StepProbe, wire.StepResolve} {
			for n := range sent {
				for _, at := range txn.Positions(&sent[n].Signed.Txns[0]) {
					step(n, kind, at, func(wire.Receipt) bool { return true })
				}
			}
		}
		var sum int64
		for _, m := range all {
			funds, told := arcOf(m).read(get(m.record(txn.RecordFunds))).Number, int64(10)
			for _, item := range arcOf(m).read(get(m.record(txn.RecordHistory))).Items {
				p := txn.ParsePayment(item.Value)
				if told += p.Amount; p.Author == m.Device.Member {
					told, paid = told-2*p.Amount, paid+1
				}
			}
			require.Equal(t, told, funds, "seed %d", seed)
			require.GreaterOrEqual(t, funds, int64(0))
			sum += funds
		}
		require.EqualValues(t, 40, sum, "seed %d", seed)
	}
	require.Greater(t, paid, 30)
}

func TestAnAlteredPassCannotRideOnATrueOneInABlock(t *testing.T) {
	a := newArc(t, ring.Arc{})
	eve, ada := a.member(1), a.member(2)
	forged := *ada
	forged.signer, forged.Device = eve.signer, new(*eve.Device)
	forged.Device.Member = ada.Device.Member
	entries := []wire.Entry{a.signedBy(eve, a.payment(eve, ada, 1)), a.signedBy(&forged, a.payment(&forged, eve, 1))}
	_, err := txn.AdmitBlock(a.Trust, a.Directory, ring.Arc{}, entries, a.Time)
	require.ErrorContains(t, err, "entry 1: the device's card was not signed")
}

func TestAnOrdinaryDeviceChangesNoRecordAndActsAsNoMember(t *testing.T) {
	a := newArc(t, ring.Arc{})
	device, ada := a.member(0), a.member(2)
	posing := a.request(put(wire.Name{}, "x"))
	require.NoError(t, a.Admit(a.signedBy(device, posing)))
	posing.Acting = ada.Acting()
	for _, body := range []wire.Txn{posing, a.request(add(ada.record(txn.RecordFunds), 1)), a.request(ada.revoke())} {
		require.Error(t, a.Admit(a.signedBy(device, body)))
	}
}

func TestAMembersRequestIsNeverRememberedForLong(t *testing.T) {
	a := newArc(t, ring.Arc{})
	eve, ada := a.member(1), a.member(2)
	a.do(eve.grant(1<<20), add(eve.record(txn.RecordFunds), 10), add(ada.record(txn.RecordFunds), 0))
	lasting := a.payment(eve, ada, 1)
	lasting.Born = txn.LastExpiry
	a.Commit(a.signedBy(eve, a.payment(eve, ada, 1)))
	require.Equal(t, wire.VerdictDenied, resultOf(a.Commit(a.signedBy(eve, lasting))[0]).Verdict)
}

func TestARemovalThatIsNotAppliedYetHoldsUpTheMembersReads(t *testing.T) {
	a := newArc(t, ring.Arc{})
	eve := a.member(1)
	a.do(eve.grant(1))
	layer, query := kv.NewLayer(a.State), a.query(get(eve.record(txn.RecordFunds)))
	query.Acting = eve.Acting()
	txn.Execute(layer, a.At(), []wire.Entry{a.Vote(a.request(eve.revoke()))})
	require.True(t, txn.Touches(layer, ring.Arc{}, query))
}

func TestOnePassCannotFillItsAppsLane(t *testing.T) {
	a, pool := newArc(t, ring.Arc{}), txn.NewPool()
	eve, ada := a.member(1), a.member(2)
	for range 500 {
		if entry := a.signedBy(eve, a.payment(eve, ada, 1)); !pool.Backlogged(wire.ID{}, &entry, 0) {
			require.NoError(t, pool.Add(entry, 0))
		}
	}
	require.InDelta(t, 256<<10, pool.Bytes(), 4<<10)
	require.False(t, pool.Backlogged(wire.ID{}, new(a.signedBy(ada, a.payment(ada, eve, 1))), 0))
}

func TestAGrantThatIsBeingChangedAllowsAndDeniesNothing(t *testing.T) {
	a, b, _, _ := twoArcs(t)
	eve := a.member(1)
	if !a.Context.Arc.Contains(eve.revoke().Name.Position(eve.Card.App)) {
		a, b = b, a
	}
	a.do(eve.grant(1 << 20))
	a.expect(wire.VerdictYes, a.request(eve.revoke(), put(b.NameIn(b.Context.Arc, 0), "roster")))
	require.Equal(t, wire.VerdictWait, resultOf(a.Commit(a.signedBy(eve, a.payment(eve, a.member(2), 1)))[0]).Verdict)
	query := a.query(get(eve.record(txn.RecordFunds)))
	query.Acting = eve.Acting()
	_, ok := txn.Answer(a.State, a.Context.Arc, query)
	require.False(t, ok)
}

func TestAGrantMustOpenTheSecretThatIsComing(t *testing.T) {
	a := newArc(t, ring.Arc{})
	eve := a.member(1)
	a.do(put(eve.record(txn.RecordSecrets), string((&txn.Secrets{Present: 1, Next: 2}).Encode())))
	for generation, want := range map[txn.Generation]wire.Verdict{1: wire.VerdictDenied, 2: wire.VerdictCommitted} {
		grant := a.request(put(eve.revoke().Name, string((&txn.Rights{Generation: generation}).Encode())))
		grant.Acting = &wire.Acting{}
		a.expect(want, grant)
	}
}

func TestMembersLeaveTheOwnerRoomToRememberRequests(t *testing.T) {
	t.Parallel()
	a := newArc(t, ring.Arc{})
	a.Become(wire.ID{7}, 1000)
	eve, ada := a.member(1), a.member(2)
	a.do(eve.grant(1 << 30))
	for verdict := wire.VerdictCheckFailed; verdict == wire.VerdictCheckFailed; {
		batch := make([]wire.Txn, txn.MaxBatch)
		for i := range batch {
			batch[i] = a.payment(eve, ada, 1)
		}
		receipts := a.Commit(wire.Entry{Step: wire.StepVote, Signed: txn.Sign(a.Trust, eve.signer, &eve.Grant, batch...)})
		verdict = resultOf(receipts[0]).Verdict
	}
	a.do(eve.grant(1))
}

func TestAPaymentMayBeDatedByThePayeesArcThoughThePayersLags(t *testing.T) {
	a, _, _, _ := twoArcs(t)
	var accounts [2]*member
	for id := wire.ShortID(1); slices.Contains(accounts[:], nil); id++ {
		m := a.member(id)
		accounts[m.revoke().Name.Position(m.Card.App)>>63] = m
	}
	payer := accounts[0]
	a.do(payer.grant(1<<20), add(payer.record(txn.RecordFunds), 10))
	for lag, want := range map[time.Duration]wire.Verdict{txn.MaxSkew: wire.VerdictYes, txn.MaxSkew + txn.MaxLife: wire.VerdictEarly} {
		payment := a.payment(payer, accounts[1], 1)
		payment.Deadline = payment.Deadline.Add(lag)
		require.Equal(t, want, a.verdictFor(payer, payment))
	}
}

func TestAWriteThatWasDeniedDoesNotApplyWhenTheGrantReturns(t *testing.T) {
	a, group := newArc(t, ring.Arc{}), wire.ID{1}
	ada := a.member(1)
	denied := a.requestBy(ada, ada.page(group, 0, 10))
	require.Equal(t, wire.VerdictUngranted, a.verdictFor(ada, denied))
	a.do(ada.mayWrite(group, 1<<20))
	require.Equal(t, wire.VerdictRetry, a.verdictFor(ada, denied))
	a.Time++
	a.expectBy(wire.VerdictCommitted, ada, denied.Ops...)
}
