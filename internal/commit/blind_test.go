package commit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/txn/txntest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// atWorkIn has a driver use one key for so long that it has not lately heard from the other arc.
func (w *world) atWorkIn(d *Driver, key wire.Name) {
	for i := range 12 {
		require.Equal(w.T, Committed, w.await(d, txntest.ID(500+i), timeout, add(key, 0)).Code)
		w.pass(time.Second)
	}
}

func TestAClientAtWorkAsksForLifeOnlyIfItCannotTakeAnAttemptBack(t *testing.T) {
	for needsReceipt, first := range map[bool]wire.Step{false: wire.StepVote, true: wire.StepProbe} {
		w, _, x, y := bank(t)
		var steps []wire.Step
		d := w.tappedDriver(func(entry wire.Entry) bool {
			steps = append(steps, entry.Step)
			return true
		})
		require.Equal(t, Committed, w.await(d, wire.ID{2}, timeout, transfer(x, y, 1)...).Code)
		w.atWorkIn(d, x)
		call := CallNow(w)
		call.NeedsReceipt, steps = needsReceipt, nil
		require.Equal(t, Committed, w.awaitAs(d, call, wire.ID{3}, timeout, transfer(x, y, 1)...).Code)
		require.Equal(t, first, steps[0])
	}
}

func TestAClientAtWorkLocksAKeyBrieflyAndOnceForAnArcThatIsOut(t *testing.T) {
	w, d, x, y := bank(t)
	w.arcs[1].out = true
	w.atWorkIn(d, x)
	var outcome Outcome
	d.Run(wire.ID{2}, nil, transfer(x, y, 30), timeout, func(o Outcome) { outcome = o })
	w.pass(time.Second)
	require.Equal(t, 1, w.intents())
	w.pass(time.Second)
	require.EqualValues(t, 1000, w.balance(x))
	w.pass(timeout)
	require.Equal(t, Unavailable, outcome.Code)

	d.Run(wire.ID{3}, nil, transfer(x, y, 30), timeout, func(Outcome) {})
	w.pass(time.Second)
	require.Zero(t, w.intents())
}

func TestAVoteThatALiarPlaysInABusyArcIsTakenBackThoughThatWasNotAsked(t *testing.T) {
	w, _, x, busy := bank(t)
	var kept *wire.Entry
	d := w.tappedDriver(func(entry wire.Entry) bool {
		if isVote(entry) && len(entry.Signed.Txns[0].Ops) > 1 {
			kept = &entry
		}
		return true
	})
	require.Equal(t, Committed, w.await(d, wire.ID{2}, timeout, transfer(x, busy, 1)...).Code)
	w.pass(time.Second)
	w.arcs[0].out = true
	w.atWorkIn(d, busy)
	at := busy.Position(w.Grant.Card.App)
	d.busy[at] = busyKey{load: crowdedLoad, crowded: true, heard: w.now}

	d.Run(wire.ID{3}, nil, transfer(x, busy, 30), timeout, func(Outcome) {})
	w.pass(100 * time.Millisecond)
	require.Zero(t, w.intents())
	require.Equal(t, wire.VerdictYes, w.arcs[1].Commit(*kept)[0].Results[0].Result.Verdict)
	w.pass(2 * time.Second)
	require.EqualValues(t, 1, w.balance(busy))
}
