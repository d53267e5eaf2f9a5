package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// With these seeds, the later paths skip the sleeper's epoch, and few of its fellows have signed them.
func TestASleeperOfASmallCohortFollowsPathsThatSkipItsSeat(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{1, 43, 45, 46} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, simring.Config{World: sim.Config{Seed: seed}, Peers: simring.Servers(5), Arcs: 1, Settings: wire.Settings{Voters: 4, ArcPeers: 64}})
			w.put("k", "v")
			replace := func(voters int) (last *simring.Peer) {
				for range voters {
					last = w.Voters(0)[w.Rand().IntN(4)]
					last.Kill()
					w.Join(simring.PeerConfig{})
					require.True(t, w.Await(time.Hour, func() bool { return !slices.Contains(w.Voters(0), last) }), "set-up: it is replaced")
					w.Run(70 * time.Second)
				}
				return last
			}
			a := &absence{world: w, absent: replace(2 + int(seed%3))}
			replace(2 + w.Rand().IntN(12))
			w.Run(25 * time.Minute)
			a.expectMovedOn()
		})
	}
}
