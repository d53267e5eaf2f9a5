package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// withTwoCopiers has an arc of seven voters lose its standby and two of those voters' data, and save a write.
func withTwoCopiers(t *testing.T) (w *world, first, dead, copiers []*simring.Peer) {
	link := sim.Link{RTT: 80 * time.Millisecond, UpBytesPerSecond: 3e6 / 8, DownBytesPerSecond: 3e6 / 8}
	w = newWorld(t, simring.Config{
		World: sim.Config{Seed: 1}, Peers: slices.Repeat([]simring.PeerConfig{{Link: link}}, 8), Arcs: 1,
		Settings: wire.Settings{Voters: 7, Standbys: 1, ArcPeers: 1000}, DeclaredBytes: 40e6,
	})
	w.Run(time.Minute)
	first = w.voters("k")
	dead = w.Standbys(0)
	killAll(dead)
	for _, p := range first[5:] {
		p.Wipe()
		p.Restart()
	}
	w.Run(time.Minute)
	copiers = slices.DeleteFunc(w.voters("k"), func(p *simring.Peer) bool { return !p.Up() || !p.Holding(0).Copying })
	require.Len(t, copiers, 2, "set-up")
	w.put("k", "saved")
	return w, first, dead, copiers
}

func TestARecoveryCountsNoVoterThatIsStillCopying(t *testing.T) {
	t.Parallel()
	w, first, dead, copiers := withTwoCopiers(t)
	first[0].Kill()

	s := w.newSteward("k")
	plan := s.plan()
	require.Equal(t, 4, plan.Survivors)
	restartAll(append(dead, first[0]))
	require.True(t, w.Await(5*time.Minute, func() bool { return !copiers[0].Holding(0).Copying && !copiers[1].Holding(0).Copying }))
	w.expectRefused(w.app, "k")

	s.publish(plan.Revived)
	require.True(t, w.Await(10*time.Minute, func() bool { return w.Arc(0).Generation == 1 && len(w.Arc(0).Voters) == 7 }))
	w.expect("k", "saved")
}
