package simring_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/lab/probe"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestAWipedPeerThatReachesNoneOfItsFellowsHasNotLeft(t *testing.T) {
	t.Parallel()
	w := newHonestRing(t, simring.Config{Peers: simring.Servers(24), Settings: wire.Settings{Voters: 4, ArcPeers: 6}})
	w.Run(time.Minute)
	leaver := w.Voters(0)[1]
	var fellows []*sim.Host
	for _, held := range leaver.Node.Status().Arcs {
		fellows = append(fellows, simring.Hosts(w.Voters(probe.Arc(&held).Start)...)...)
	}
	leaver.Wipe()
	w.Filter(func(from, to *sim.Host, _ wire.Message) bool {
		return (from != leaver.Host || !slices.Contains(fellows, to)) && (to != leaver.Host || !slices.Contains(fellows, from))
	})
	leaver.Restart()
	leaver.Node.Leave()
	hasLeft := func() bool { return new(leaver.Node.Status()).Left() }
	require.False(t, w.Await(20*time.Second, hasLeft))
	w.Filter(nil)
	require.True(t, w.Await(3*time.Minute, hasLeft))
	require.Zero(t, w.seated(0, leaver))
}

func TestAMemberThatMissedASplitJoinsTheHalfThatServes(t *testing.T) {
	t.Parallel()
	for lost, half := range (ring.Arc{}).Halves() {
		w := newHonestRing(t, simring.Config{Peers: simring.Servers(4), Arcs: 1, Settings: wire.Settings{Voters: 4, ArcPeers: 8}})
		require.NoError(t, w.app.Put("k", "saved"))
		sleeper, first := w.Voters(0)[3], w.Arc(0).Cohort
		sleeper.Kill()
		require.NoError(t, w.app.Put("k", "missed"))
		prune(w.Peers)
		for range 8 {
			w.Join(simring.PeerConfig{Metered: true})
		}
		require.True(t, w.Await(2*time.Hour, func() bool { return w.Arc(0).Cohort != first }), "set-up: the arc splits")
		w.Run(5 * time.Second)
		out := w.Arc(half.Start).Cohort
		w.Filter(func(_, _ *sim.Host, m wire.Message) bool {
			ask, ok := m.(*wire.CopyAsk)
			return !ok || ask.Question.Cohort != out
		})
		sleeper.Restart()
		at := (ring.Arc{}).Halves()[1-lost].Start
		require.True(t, w.Await(time.Minute, func() bool { held := sleeper.Holding(at); return held != nil && held.Epoch > 0 && held.Current }), "without %v", half)
	}
}

func TestAWipedPeerDoesNotLeaveOnAFormerVotersWord(t *testing.T) {
	t.Parallel()
	w := newHonestRing(t, simring.Config{Peers: simring.Servers(4), Settings: wire.Settings{Voters: 4, ArcPeers: 1000}})
	former := w.Voters(0)[3]
	former.Kill()
	leaver := w.Join(simring.PeerConfig{})
	require.True(t, w.Await(2*time.Minute, func() bool { return w.seated(0, leaver) == 1 }), "set-up: it takes the seat")
	w.Partition(former.Host, leaver.Host)
	former.Restart()
	leaver.Wipe()
	leaver.Restart()
	leaver.Node.Leave()
	require.False(t, w.Await(time.Minute, func() bool { return new(leaver.Node.Status()).Left() }))
	require.Contains(t, strings.Join(leaver.Node.Status().Warnings, "\n"), "arc * has not shown")
}

func TestASoundPeerLeavesThoughAnotherArcIsOut(t *testing.T) {
	t.Parallel()
	if openbug.Fails(t, "FD2", "this peer holds nothing, but arc") {
		return
	}
	w := newHonestRing(t, simring.Config{Peers: simring.Servers(24), Settings: wire.Settings{Voters: 4, ArcPeers: 6}})
	leaver := w.Join(simring.PeerConfig{Metered: true})
	w.Run(5 * time.Minute)
	for _, p := range w.Voters(1 << 63) {
		p.Kill()
	}
	leaver.Node.Leave()
	require.True(t, w.Await(3*time.Minute, func() bool { return new(leaver.Node.Status()).Left() }), "%q", leaver.Node.Status().Warnings)
}

func TestALeaverThatRestartsAfterItsHandoffFinishesUnasked(t *testing.T) {
	t.Parallel()
	for _, after := range []time.Duration{0, time.Minute} {
		w := newHonestRing(t, simring.Config{Peers: simring.Servers(5), Settings: wire.Settings{Voters: 4, Standbys: 1, ArcPeers: 1000}})
		leaver := w.Voters(0)[3]
		leaver.Node.Leave()
		require.True(t, w.Await(time.Minute, func() bool { return w.seated(0, leaver) == 0 }), "set-up: it hands over")
		w.Run(200*time.Millisecond + after)
		leaver.Restart()
		require.True(t, w.Await(10*time.Second, func() bool { return new(leaver.Node.Status()).Left() }), "restarted after %v", after)
	}
}
