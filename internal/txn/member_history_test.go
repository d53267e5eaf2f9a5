package txn_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// period reads all the pages of one, and gives the net that they account for.
func (a testArc) period(m *member, from, to wire.Time) (items []wire.Item, net int64) {
	op := wire.Op{Kind: wire.OpGet, Name: m.record(txn.RecordHistory), Min: new(int64(from)), Max: new(int64(to))}
	for more := true; more; {
		page := a.read(op)
		items, net = append(items, page.Items...), net+txn.ParseHistoryTally(page.Value).Net
		if more = page.More; more {
			op.Item = items[len(items)-1].ID
		}
	}
	return items, net
}

func netOf(m *member, p txn.Payment) int64 {
	if p.Author == m.Device.Member {
		return -p.Amount
	}
	return p.Amount
}

// Payers lie about the date, and coordinators that side with them hold either half back for as long as they like, across splits.
func TestNoLieOrDelayGivesAPaymentTwoDatesOrHidesItFromItsPeriod(t *testing.T) {
	t.Parallel()
	paid, late, skipped := 0, 0, 0
	for seed := range uint64(8) {
		random, owner := rand.New(rand.NewPCG(seed, 1)), newArc(t, ring.Arc{})
		arcs, all, began := []testArc{owner}, []*member{owner.member(1), owner.member(2), owner.member(3)}, owner.Time
		arcAt := func(at ring.Position) testArc {
			return arcs[slices.IndexFunc(arcs, func(a testArc) bool { return a.Context.Arc.Contains(at) })]
		}
		arcOf := func(m *member) testArc { return arcAt(wire.Name{Group: m.account}.Position(m.Card.App)) }
		for _, m := range all {
			owner.do(m.grant(1<<20), add(m.record(txn.RecordFunds), 1000))
		}
		var sent []wire.Entry
		heard, votedAt := map[int][]wire.Receipt{}, map[wire.ID]wire.Time{}
		step := func(n int, kind wire.Step, at ring.Position) {
			entry := sent[n]
			if kind != wire.StepVote {
				entry = txn.Unsigned(kind, entry.Signed.Txns[0])
			}
			entry.Evidence = heard[n][max(len(heard[n])-4, 0):]
			if a := arcAt(at); a.Admit(entry) == nil {
				receipt := a.Commit(entry)[0]
				result := &receipt.Results[0].Result
				if id := wire.ID(result.Ticket.Body[:]); result.Verdict.Yes() && votedAt[id] == 0 {
					votedAt[id] = a.Time
				}
				heard[n] = append(heard[n], txn.Evidence(&receipt))
			}
		}
		for range 400 {
			i := random.IntN(len(all))
			switch m, move := all[i], random.IntN(20); {
			case move < 5 || len(sent) == 0:
				body := arcOf(m).payment(m, all[(i+1+random.IntN(2))%len(all)], 1+random.Int64N(6))
				body.Born = []wire.Time{body.Born, body.Born, 1, body.Born.Add(24 * time.Hour)}[random.IntN(4)]
				sent = append(sent, owner.signedBy(m, body))
				step(len(sent)-1, wire.StepVote, txn.Positions(&body)[0])
				step(len(sent)-1, wire.StepVote, txn.Positions(&body)[1])
			case move < 9:
				wait := time.Duration(random.IntN(20)) * time.Second
				for _, a := range arcs[:(len(arcs)+1)/2*2-1] {
					a.Time = a.Time.Add(wait)
				}
			case move == 9 && len(arcs) < 8:
				for _, half := range arcOf(m).Split() {
					arcs = slices.Insert(arcs, 0, testArc{half, owner.requests})
				}
			default:
				n := max(len(sent)-1-random.IntN(12), 0)
				step(n, []wire.Step{wire.StepVote, wire.StepResolve}[random.IntN(2)], txn.Positions(&sent[n].Signed.Txns[0])[random.IntN(2)])
			}
		}
		ended := arcs[0].Time.Add(2 * time.Minute)
		for _, a := range arcs {
			a.Time = ended
		}
		for _, kind := range []wire.Step{wire.StepVote, wire.StepResolve} {
			for n := range sent {
				for _, at := range txn.Positions(&sent[n].Signed.Txns[0]) {
					step(n, kind, at)
				}
			}
		}
		dates := map[wire.ID][]wire.Time{}
		for _, m := range all {
			whole := arcOf(m).read(wire.Op{Kind: wire.OpGet, Name: m.record(txn.RecordHistory), Limit: txn.MaxPage})
			require.Empty(t, whole.Value)
			for _, item := range whole.Items {
				p := txn.ParsePayment(item.Value)
				dates[p.Transaction] = append(dates[p.Transaction], p.Time)
				require.GreaterOrEqual(t, p.Time, votedAt[p.Transaction].Add(-txn.MaxBackdating))
				require.LessOrEqual(t, p.Time, votedAt[p.Transaction].Add(txn.MaxLife+txn.MaxSkew))
				if p.Time < p.Before.Latest {
					late++
				}
			}
			for range 40 {
				from := began + wire.Time(random.Int64N(int64(ended-began)))
				to := from + wire.Time(random.Int64N(60_000))
				items, net := arcOf(m).period(m, from, to)
				skipped += len(whole.Items) - len(items)
				got, want := arcOf(m).read(get(m.record(txn.RecordFunds))).Number-net, int64(1000)
				for _, item := range whole.Items {
					p, read := txn.ParsePayment(item.Value), slices.ContainsFunc(items, func(other wire.Item) bool { return other.ID == item.ID })
					require.True(t, read || p.Time < from || p.Time >= to, "seed %d", seed)
					if p.Time < from {
						want += netOf(m, p)
					}
					if p.Time < from && read {
						got += netOf(m, p)
					}
				}
				require.Equal(t, want, got, "seed %d", seed)
			}
		}
		for _, halves := range dates {
			require.Equal(t, []wire.Time{halves[0], halves[0]}, halves, "seed %d", seed)
		}
		paid += len(dates)
	}
	require.Greater(t, paid, 300)
	require.Greater(t, late, 100)
	require.Greater(t, skipped, 10_000)
}

func TestAMemberCannotSupplyAPaymentsIDOrTally(t *testing.T) {
	a := newArc(t, ring.Arc{})
	eve, ada := a.member(1), a.member(2)
	body := a.payment(eve, ada, 1)
	require.NoError(t, a.Admit(a.signedBy(eve, body)))
	entry := txn.ParsePayment(body.Ops[2].Value)
	entry.Long = true
	body.Ops[2].Value, body.Ops[3].Value = entry.Encode(), entry.Encode()
	require.Error(t, a.Admit(a.signedBy(eve, body)))
}
