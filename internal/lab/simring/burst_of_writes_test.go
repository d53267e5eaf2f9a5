package simring_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
)

// Every write of the burst has timed out 5 s after it ends. No peer fails, and no client retries.
func TestAnArcComesBackAfterABurstFromManyApps(t *testing.T) {
	t.Parallel()
	peers := slices.Repeat([]simring.PeerConfig{{Link: loadHomeLink(10), Sync: 4 * time.Millisecond}}, 26)
	l := newLoadRig(t, simring.Config{World: sim.Config{Seed: 1}, Peers: peers, Arcs: 1}, 24, 24)
	light := l.puts(5, 100)
	before := l.offer(10*time.Second, light)[0]
	l.offer(5*time.Second, light)
	require.Equal(t, len(before), before.answered(), "the light load is served at first")

	l.offer(20*time.Second, light, l.puts(40, 12_000))
	l.offer(30*time.Second, light)
	after := l.offer(30*time.Second, light)[0]
	l.Run(6 * time.Second)
	require.GreaterOrEqual(t, after.share(), 0.99, "from 30 to 60 s after the burst, %v small writes were saved", after)
}
