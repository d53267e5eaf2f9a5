package simring_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/simring"
)

// One peer in eight has room for the arc, and half of those only dial out. The rest are phones with no room for it.
// Holders die slowly, and there are always more than 19 live peers that offer the arc.
func TestWillingPeersAreFoundAmongManyThatAreNot(t *testing.T) {
	t.Parallel()
	peers := simring.Servers(300)
	for i := range peers {
		if peers[i].NAT = i%16 != 0; i%8 != 0 {
			peers[i].Metered, peers[i].Reach = true, 1e-12
		}
	}
	w := newHonestRing(t, simring.Config{Peers: peers, Settings: unsplit})
	w.Run(time.Minute)
	for _, p := range w.Standbys(0) {
		p.Kill()
	}
	w.Run(4 * time.Minute)
	for range 9 {
		live := slices.DeleteFunc(w.Voters(0), func(p *simring.Peer) bool { return !p.Up() })
		live[len(live)-1].Kill()
		w.Run(4 * time.Minute)
	}
	up, _ := w.census(0)
	idle := slices.DeleteFunc(slices.Clone(w.Peers), func(p *simring.Peer) bool { return !p.Up() || p.Index()%8 != 0 || p.Holding(0) != nil })
	t.Logf("%d voters are running, there are %d standbys, and %d willing peers have no place", up, len(w.Standbys(0)), len(idle))
	require.Equal(t, 19, up, "a dead voter is replaced while a peer offers its arc")
}
