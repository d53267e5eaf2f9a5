package simring_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// splitRing has the default settings and no faults. Newcomers have pushed some founders out of arc 0*, and the arc has
// then split. Those founders still follow both halves.
type splitRing struct {
	*honestRing
	key       string
	at        ring.Position
	displaced []*simring.Peer
	// lost is when they lost their places.
	lost time.Duration
}

func newSplitRing(t *testing.T) *splitRing {
	w := &splitRing{honestRing: newHonestRing(t, simring.Config{Peers: simring.Servers(26), Arcs: 2})}
	whole := ring.Arc{}.Halves()[0]
	w.key = w.keyIn(whole.Halves()[0])
	w.at = w.app.Position(w.key)
	require.NoError(t, w.app.Put(w.key, "saved"))
	founders := slices.Clone(w.Peers)
	for range 10 {
		w.admit(simring.PeerConfig{}, whole.Contains).Restart()
	}
	require.True(t, w.Await(time.Minute, func() bool {
		members := w.members()
		w.displaced = slices.DeleteFunc(slices.Clone(founders), func(p *simring.Peer) bool { return slices.Contains(members, p) })
		return len(w.displaced) >= 7
	}), "set-up: more than f founders lose their places")
	w.lost = w.Elapsed()
	for range 12 { // they make the ring large enough to split, and offer no room
		w.Join(simring.PeerConfig{Metered: true})
	}
	require.True(t, w.Await(time.Minute, func() bool { return w.Arc(w.at).Arc == "00*" }), "set-up: the arc splits")
	return w
}

func (w *splitRing) members() []*simring.Peer { return slices.Concat(w.Voters(w.at), w.Standbys(w.at)) }

// recall has all but nine of the half's members leave, some time after the founders lost their places, so that the half
// invites them back. It returns the leavers.
func (w *splitRing) recall(after time.Duration) []*simring.Peer {
	w.Run(w.lost + after - w.Elapsed())
	leavers := w.members()[9:]
	for _, p := range leavers {
		p.Leave()
	}
	return leavers
}

func TestPeersRecalledToHalfOfTheirOldArcCanVote(t *testing.T) {
	t.Parallel()
	for _, seconds := range []time.Duration{110, 116, 117, 118, 124} { // the first and the last are controls
		t.Run((seconds * time.Second).String(), func(t *testing.T) {
			t.Parallel()
			w := newSplitRing(t)
			leavers := w.recall(seconds * time.Second)
			require.True(t, w.Await(time.Minute, func() bool { return w.seated(w.at, w.displaced...) >= 7 }), "set-up: they are seated")

			err := w.serves(w.key, 20*time.Minute)
			up, current := w.census(w.at)
			t.Logf("%d of 19 voters are running, and %d may vote", up, current)
			require.NoError(t, err, "20 minutes after the handoff")
			require.True(t, w.Await(5*time.Minute, func() bool { return !slices.ContainsFunc(leavers, (*simring.Peer).Up) }), "every leave ends")
		})
	}
}

// A peer that is not blank could copy the half again and vote, which would pass the test above. It should not need to.
// The voters' reports are lost here, so that the invitations go on and the result does not hang on the handoff's timing.
func TestAnInvitedPeerKeepsItsCopyOfAHalf(t *testing.T) {
	t.Parallel()
	w := newSplitRing(t)
	w.Run(w.lost + 100*time.Second - w.Elapsed())
	invited := map[*sim.Host]bool{}
	w.Filter(func(_, to *sim.Host, m wire.Message) bool {
		if invite, ok := m.(*wire.Invite); ok && invite.Copy && invite.Arc.Contains(w.at) && w.Peer(invite.Peer).Host == to {
			invited[to] = true
		}
		_, isReport := m.(*wire.SeatReport)
		return !isReport
	})
	w.recall(100 * time.Second)
	w.Run(10 * time.Second)
	guests := slices.DeleteFunc(slices.Clone(w.displaced), func(p *simring.Peer) bool { return !invited[p.Host] })
	require.NotEmpty(t, guests, "set-up: they are invited back")

	dropped := w.Await(30*time.Second, func() bool {
		return slices.ContainsFunc(guests, func(p *simring.Peer) bool { return p.Holding(w.at) == nil || p.Holding(w.at).Copying })
	})
	require.False(t, dropped, "an invited peer gave up its copy of 00*, %v after it lost its place in 0*", w.Elapsed()-w.lost)
}
