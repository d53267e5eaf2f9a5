package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// stormed has lost every standby and some voters of an arc whose copy takes 200 s. It gives the strangers, nearest first.
func stormed(t *testing.T, voters int) (r *testRing, dead []wire.Member, strangers []*testPeer) {
	r = newRing(t, 1, 40, 0)
	a := r.arcs[0]
	a.bytes, dead = 200*copyRate, a.Voters[5:][:voters]
	for _, m := range slices.Concat(a.Standbys, dead) {
		r.kill(r.byID[m.ID])
	}
	return r, dead, r.nearest(a.Arc.Centre())[len(a.Members()):]
}

func (r *testRing) votes(p *testPeer) bool { return r.arcs[0].Seat(p.ID) >= 0 }

func TestAnArcIsQuietOnceCopiesHaveFilledItsSeats(t *testing.T) {
	r, _, strangers := stormed(t, 3)
	strangers[0].restarting = true
	r.After(4*time.Minute, func() { strangers[0].restarting = false })
	r.Run(200 * time.Second)
	r.requireSettles()
	settled := r.Elapsed()
	r.Run(20 * time.Minute)
	require.Zero(t, r.mostChanges(settled))
	sent := r.messages()
	r.Run(5 * time.Minute)
	require.Equal(t, sent, r.messages())
}

func TestNoSeatGoesToAPeerWithNoCopy(t *testing.T) {
	r, dead, strangers := stormed(t, 1)
	r.voter(r.arcs[0], 9).Leave()
	before := r.arcs[0].Voters
	r.Run(3 * time.Minute)
	require.Equal(t, before, r.arcs[0].Voters)
	r.Run(time.Minute)
	require.True(t, r.votes(strangers[0]))
	require.NotContains(t, r.arcs[0].Voters, dead[0])
}

func TestANewcomerThatNeverEndsItsCopyHoldsNoSeatUp(t *testing.T) {
	r, _, strangers := stormed(t, 1)
	strangers[0].stalled = true
	require.True(t, r.RunUntil(4*time.Minute+20*time.Second, func() bool { return r.votes(strangers[1]) }))
	replaced := r.Elapsed()
	r.Run(10 * time.Minute)
	require.False(t, r.votes(strangers[0]))
	require.Zero(t, r.mostChanges(replaced+time.Second))
}

func TestAVoterThatSaysThatItIsCopyingIsReplaced(t *testing.T) {
	r := newRing(t, 1, 40, 0)
	a := r.arcs[0]
	liar := r.voter(a, 5)
	liar.copies[a.Arc.Arc], liar.stalled = 0, true
	r.Run(time.Minute)
	require.False(t, r.votes(liar))
}

func TestAVoterThatAnswersButSaysThatItIsCopyingIsReplaced(t *testing.T) {
	r := newRing(t, 1, 40, 0)
	a := r.arcs[0]
	liar := r.voter(a, 5)
	liar.restarting = true
	for range 20 {
		for _, voter := range a.Voters {
			liar.send(voter.ID, &wire.Copying{Cohort: a.ID})
		}
		r.Run(3 * time.Second)
	}
	require.False(t, r.votes(liar))
}
