package simring_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
)

// The ring has two arcs, each of which takes 75 new records a second throughout. The voter that is
// next in turn has 10 Mbit/s. Others have 100, as the coordinator that fails did.
func TestABusyArcOutlivesItsCoordinator(t *testing.T) {
	t.Parallel()
	peers := loadHomePeers(26)
	peers[16].Link = loadHomeLink(10)
	l := newLoadRig(t, simring.Config{World: sim.Config{Seed: 1}, Peers: peers, Arcs: 1}, 24, 24)
	l.offer(10*time.Second, l.puts(50, 1500))
	l.offer(10*time.Second, l.puts(75, 1500))
	steady := l.puts(150, 1500)
	before := l.offer(10*time.Second, steady)[0]
	l.offer(5*time.Second, steady)
	require.Equal(t, len(before), before.answered(), "the load is served at first")

	coordinator := l.Coordinator(0)
	turns := slices.DeleteFunc(l.Voters(0), func(p *simring.Peer) bool { return p.Addr().Dial == "" })
	t.Logf("%v loses power; the turns are %v", coordinator, turns)
	coordinator.PowerOff()
	l.offer(15*time.Second, steady)
	after := l.offer(15*time.Second, steady)[0]
	l.offer(5*time.Second, steady)
	require.GreaterOrEqual(t, after.share(), 0.99, "from 15 to 30 s after one power loss, %v writes were saved", after)
}
