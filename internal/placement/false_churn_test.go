package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestAReadyPeerIsSeatedThoughSomeVotersSeeFalseChurn(t *testing.T) {
	r := newRing(t, 1, 30, 0)
	a := r.arcs[0]
	ready := r.start(r.joinNear(a, true))
	r.start(r.joinNear(a, true)).stalled = true
	r.Run(30 * time.Second)
	for seat := range a.Faults() + 2 {
		r.voter(a, 5+seat).doubtedAll = r.Elapsed()
	}
	r.Run(2 * time.Minute)
	require.True(t, r.votes(ready))
}

// A voter's death makes it the turn of a stranger that died a minute before.
func TestFindingAStrangerLongDeadIsNoChurn(t *testing.T) {
	r := newRing(t, 1, 30, 0)
	a := r.arcs[0]
	a.bytes = 600 * copyRate
	strangers := r.nearest(a.Arc.Centre())[len(a.Members()):]
	r.kill(strangers[0])
	for _, standby := range a.Standbys {
		r.kill(r.byID[standby.ID])
	}
	r.Run(time.Minute)
	r.kill(r.voter(a, 5))
	r.Run(time.Minute)
	require.Contains(t, strangers[1].copies, a.Arc.Arc, "set-up: the dead stranger was passed over")
	for _, voter := range a.Voters[6:] {
		p := r.byID[voter.ID]
		require.False(t, p.arcs[0].window.open(p.host.Elapsed()), "sound voters could still change")
	}
}

// On busy machines the overlay keeps losing voters for a moment, as it does one that restarts.
func TestAVoterThatIsBackInAMomentIsNoChurn(t *testing.T) {
	r := newRing(t, 1, 30, 0)
	r.arcs[0].bytes = 70 * copyRate
	late := r.start(r.joinNear(r.arcs[0], true))
	for seat := range 12 {
		r.voter(r.arcs[0], seat).switched = r.Elapsed()
		r.Run(10 * time.Second)
	}
	require.True(t, r.arcs[0].Has(late.ID), "set-up")
	require.Zero(t, r.mostChanges(0))
}

// A copy fills the newcomer's link, so that some voters lose it for seconds. Their last call must still be the others'.
func TestACopierThatSomeVotersLoseForAMomentIsNoChurn(t *testing.T) {
	r := newRing(t, 1, 30, 0)
	a := r.arcs[0]
	a.bytes = 30 * copyRate
	ready, slow := r.start(r.joinNear(a, true)), r.start(r.joinNear(a, true))
	slow.stalled = true
	blind := func(to ...wire.Key) {
		for seat := range a.Faults() + 2 {
			r.voter(a, 5+seat).blindTo = to
		}
	}
	for range 2 {
		r.Run(15 * time.Second)
		blind(slow.ID)
		heal := r.cutOff(slow)
		r.Run(6 * time.Second)
		blind()
		heal()
	}
	r.Run(18 * time.Second)
	require.True(t, r.votes(ready))
}
