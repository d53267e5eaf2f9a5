package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/openbug"
)

// requireRefilled kills every standby and a voter, whose seat must be filled within the minute.
func (r *testRing) requireRefilled(a *testArc) {
	for _, standby := range a.Standbys {
		r.kill(r.byID[standby.ID])
	}
	dead := r.voter(a, 5)
	r.kill(dead)
	stopped := r.Elapsed()
	require.True(r.t, r.RunUntil(20*time.Minute, func() bool { return r.arcs[0].Seat(dead.ID) < 0 }))
	require.LessOrEqual(r.t, r.Elapsed()-stopped, time.Minute)
}

func TestASeatIsFilledInTimeThoughAStormTookTheStandbys(t *testing.T) {
	if openbug.Fails(t, "R25") {
		return
	}
	r := newRing(t, 1, 40, 0)
	r.arcs[0].bytes = 100 * copyRate
	r.requireRefilled(r.arcs[0])
}

func TestASeatWaitsForACopyOnlyIfNoStandbyIsLeftAndForLittleElse(t *testing.T) {
	const copyTakes = 100 * time.Second
	for left, limit := range []time.Duration{copyTakes + 30*time.Second, time.Minute} {
		r := newRing(t, 1, 40, 0)
		a := r.arcs[0]
		a.bytes = copyRate * uint64(copyTakes.Seconds())
		for _, standby := range a.Standbys[:len(a.Standbys)-left] {
			r.kill(r.byID[standby.ID])
		}
		dead := r.voter(a, 5)
		r.kill(dead)
		require.True(t, r.RunUntil(limit, func() bool { return r.arcs[0].Seat(dead.ID) < 0 }), "with %d standbys", left)
	}
}

func TestStrangersThatNeverFinishACopyDoNotHoldUpASeat(t *testing.T) {
	r := newRing(t, 1, 40, 0)
	a := r.arcs[0]
	for _, liar := range r.nearest(a.Arc.Centre())[len(a.Members()):][:a.Faults()] {
		liar.stalled = true
	}
	r.requireRefilled(a)
}
