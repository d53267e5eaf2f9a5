package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/openbug"
)

func TestVotersWarnOfASeatThatNoPeerHasRoomFor(t *testing.T) {
	r := newRing(t, 1, 19, 0)
	small := r.join()
	small.SetCapacity(1000)
	r.Run(5 * time.Minute)
	dead, witness := r.voter(r.arcs[0], 3), r.voter(r.arcs[0], 5)
	require.Empty(t, witness.Warnings())

	r.kill(dead)
	r.Run(time.Minute)
	require.Empty(t, witness.Warnings(), "it may yet come back")
	r.Run(time.Minute)
	for range 20 { // the voters ask again meanwhile
		require.Len(t, witness.Warnings(), 1)
		require.Contains(t, witness.Warnings()[0], "add peers")
		r.Run(time.Minute)
	}

	r.join()
	r.Run(time.Minute)
	require.False(t, r.votes(dead))
	require.Empty(t, witness.Warnings())
}

func TestADeadVoterGivesWayToAPeerThatItsArcsJustFit(t *testing.T) {
	if openbug.Fails(t, "R1190", "the dead voter has kept its seat") {
		return
	}
	requireReplacedInBothArcs(t, 0.85)
}

func TestADeadVoterGivesWayToAPeerThatItsArcsFitWithSlack(t *testing.T) {
	requireReplacedInBothArcs(t, 0.65)
}

// requireReplacedInBothArcs gives the ring one spare peer. Both arcs together would take a share of its budget.
func requireReplacedInBothArcs(t *testing.T, share float64) {
	r := newRing(t, 1, 19, 1)
	spare := r.add(true)
	spare.budget = uint64(float64(r.arcs[0].bytes+r.arcs[1].bytes) / share)
	r.start(spare)
	r.Run(5 * time.Minute)
	dead := r.voter(r.arcs[0], 3)
	r.kill(dead)
	r.Run(5 * time.Minute)
	require.True(t, r.arcs[0].Has(spare.ID) || r.arcs[1].Has(spare.ID), "set-up: it offers an arc")
	for _, a := range r.arcs {
		require.Negative(t, a.Seat(dead.ID), "the dead voter has kept its seat in %v", a.Arc)
	}
}
