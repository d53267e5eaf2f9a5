package liars_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
)

// This is TestAVacancyCannotBeGivenToAFarAccomplice with four willing strangers nearer than the
// accomplice, which has never held the arc and only says that it is ready.
func TestAClaimedCopyBuysNoPlacePastNearerPeers(t *testing.T) {
	t.Parallel()
	peers := simring.Servers(512)
	for i := range peers {
		peers[i].Reach = 1.5 * (voters + 7) / 512
	}
	g := newGang(newWorld(t, simring.Config{World: sim.Config{Seed: 2001}, Peers: peers, Arcs: 32}), 1)
	dead, far := g.Standbys(0)[2:], g.farthest(1)
	nearer := g.nearest(g.cohort.Arc.Arc)[voters+7:][:4]
	require.False(t, slices.Contains(nearer, far[0]))
	for _, p := range dead {
		p.Kill()
	}
	g.recruit(far...)
	g.slander(dead, far, 230*time.Second)
	g.seize(dead, far)
	g.Run(2 * time.Minute)

	placed := func(p *simring.Peer) bool {
		return slices.Contains(g.Standbys(0), p) || slices.Contains(g.Voters(0), p)
	}
	left := len(slices.DeleteFunc(nearer, placed))
	require.False(t, placed(far[0]) && left > 0, "the farthest peer has a place, and %d nearer willing ones have none", left)
}
