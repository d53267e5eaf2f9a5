package commit

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/merkle"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/txn/txntest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// verdictNow is what a key's arc would say to an add under some id, before any further message reaches it.
func (w *world) verdictNow(id wire.ID, name wire.Name) wire.Verdict {
	a := w.arcAt(name.Position(w.Grant.Card.App))
	now := wire.TimeOf(w.Now())
	reuse := wire.Txn{App: w.Grant.Card.App, ID: id, Born: now, Deadline: now.Add(txn.MaxLife / 2), Ops: []wire.Op{add(name, 1)}}
	w.tick(a)
	return a.Commit(w.Vote(reuse))[0].Results[0].Result.Verdict
}

func TestAFailedWritesIDHoldsAtEveryArcWhenItsCallerHears(t *testing.T) {
	for _, schedule := range []string{"at once", "one arc last", "one key locked"} {
		w := worldOf(t, 1, 2)
		d := w.newDriver()
		var keys []wire.Name
		for _, a := range w.arcs {
			keys = append(keys, w.NameIn(a.Context.Arc, 0))
		}
		for i := range 20 {
			switch schedule {
			case "one arc last":
				for range 500 {
					w.arcs[1].gate.Read(w.Grant.Card.App, &wire.Read{Queries: []wire.Query{{Ops: []wire.Op{get(keys[1])}}}})
				}
			case "one key locked":
				w.newDriver().Run(txntest.ID(100+i), nil, []wire.Op{get(keys[1]), get(keys[3])}, timeout, func(Outcome) {})
				w.pass(w.upTo(200 * time.Millisecond))
			}
			heard := false
			d.Run(txntest.ID(i), nil, append(transfer(keys[0], keys[1], 5), add(keys[2], 1)), timeout, func(o Outcome) {
				heard = true
				require.Equal(t, CheckFailed, o.Code)
				for _, key := range keys[:3] {
					require.Equal(t, wire.VerdictMismatch, w.verdictNow(txntest.ID(i), key), "%s, request %d", schedule, i)
				}
			})
			w.pass(timeout)
			require.True(t, heard)
			require.Zero(t, w.intents())
		}
	}
}

func TestAFailureIsNoOutcomeWhileAnotherArcIsOut(t *testing.T) {
	for limit, want := range map[time.Duration]Code{400 * time.Millisecond: Unknown, time.Minute: CheckFailed} {
		w, d, x, y := bank(t)
		w.arcs[1].out = true
		w.After(1600*time.Millisecond, func() { w.arcs[1].out = false })
		began := w.now
		require.Equal(t, want, w.await(d, wire.ID{2}, limit, transfer(x, y, 5000)...).Code)
		require.Equal(t, want == Unknown, w.arcs[1].out)
		require.Less(t, w.now-began, min(limit, 1600*time.Millisecond)+time.Second)
		w.pass(timeout)
		require.Equal(t, wire.VerdictMismatch, w.verdictNow(wire.ID{2}, y), "it is still told")
	}
}

func TestAResendFinishesAFailureAfterALongOutage(t *testing.T) {
	w, d, x, y := bank(t)
	w.arcs[1].out = true
	began := w.now
	require.Equal(t, Unknown, w.await(d, wire.ID{2}, time.Minute, transfer(x, y, 5000)...).Code)
	require.Less(t, w.now-began, resolveTime+time.Second)
	w.arcs[1].out = false
	require.Equal(t, CheckFailed, w.await(d, wire.ID{2}, timeout, transfer(x, y, 5000)...).Code)
	require.Equal(t, wire.VerdictMismatch, w.verdictNow(wire.ID{2}, y))
}

func TestAFailureThatAnArcHasNoRoomForIsStillTheOutcome(t *testing.T) {
	w, d, x, y := bank(t)
	full := w.arcs[1]
	full.Full = true
	filler := wire.Txn{App: w.Grant.Card.App, Deadline: full.Time.Add(timeout)}
	i := 100
	for _, ops := range []int{txn.MaxOps, 1} {
		for verdict := wire.VerdictCommitted; verdict == wire.VerdictCommitted; i++ {
			filler.ID, filler.Ops = txntest.ID(i), slices.Repeat([]wire.Op{add(y, 0)}, ops)
			verdict = full.Commit(w.Vote(filler))[0].Results[0].Result.Verdict
		}
	}
	ops := append(transfer(x, y, 5000), add(w.NameIn(full.Context.Arc, 1), 0))
	send := func(id wire.ID, late *worldArc) Code {
		late.out = true
		w.After(time.Second, func() { late.out = false })
		return w.await(d, id, timeout, ops...).Code
	}
	failed, refused := wire.ID{2}, wire.ID{3}
	require.Equal(t, CheckFailed, send(failed, full))
	require.Equal(t, CheckFailed, send(failed, w.arcs[0]), "though the full arc answers first")
	require.Equal(t, Full, send(refused, w.arcs[0]))

	full.Full = false
	require.Equal(t, Committed, w.await(d, wire.ID{4}, timeout, add(x, 5000)).Code)
	w.pass(time.Minute)
	require.Equal(t, CheckFailed, w.await(d, failed, timeout, ops...).Code)
	require.Equal(t, Committed, w.await(d, refused, timeout, ops...).Code)
}

// A third arc's shortcut can abort the attempt where it had a yes, which the gate still has a receipt for.
func TestAGateAnswersNoFailureWithAnEarlierYes(t *testing.T) {
	w, _, x, y := bank(t)
	a, b := w.arcs[0], w.arcs[1]
	unfunded := wire.Txn{App: w.Grant.Card.App, ID: wire.ID{2}, Deadline: b.Time.Add(timeout), Ops: transfer(x, y, 5000)}
	entry := w.Vote(unfunded)
	yes := b.Commit(entry)[0]
	result := yes.Results[0].Result
	require.Equal(t, wire.VerdictYes, result.Verdict)
	b.gate.Committed(Block{Arc: b.Context.Arc, Results: []wire.Result{result}, Tree: new(merkle.New([]wire.Hash{result.Hash()}))}, &yes.Cert)
	entry.Evidence = []wire.Receipt{txn.Evidence(&a.Commit(entry)[0])}
	require.Len(t, b.gate.Sort(host.Sender{Grant: &w.Grant}, b.Context.Arc, &wire.Submit{Entries: []wire.Entry{entry}}).Entries, 1)
}
