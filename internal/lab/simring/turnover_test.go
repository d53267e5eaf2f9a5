package simring_test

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

// A peer joins and a voter leaves, over and over. For the first seven turns one voter is off, and every peer pauses for an hour after each.
func TestLeavesEndAfterTheWholeRingHasPaused(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r, err := simring.New(simring.Config{
				Peers: simring.Servers(6), Settings: wire.Settings{Voters: 4, ArcPeers: 64},
				World: sim.Config{Seed: seed, Link: sim.Link{RTT: 26 * time.Millisecond, Loss: 0.01}},
			})
			require.NoError(t, err)
			r.Run(10 * time.Second)
			pick := func() *simring.Peer {
				voters := slices.DeleteFunc(r.Voters(0), func(p *simring.Peer) bool { return !p.Up() || slices.Contains(r.Peers[:2], p) })
				if len(voters) == 0 {
					return nil
				}
				return voters[r.Rand().IntN(len(voters))]
			}
			sleeper := pick()
			sleeper.Kill()
			for turn := range 20 {
				if turn == 7 {
					sleeper.Restart()
					r.Run(5 * time.Second)
				}
				r.Join(simring.PeerConfig{})
				leaver := pick()
				if leaver == nil {
					continue
				}
				leaver.Leave()
				require.True(t, r.Await(2*time.Minute, func() bool { return !leaver.Up() }), "turn %d: %v has not left", turn, leaver)
				if turn < 7 {
					for _, p := range r.Peers {
						p.Freeze()
					}
					r.Run(time.Hour)
					for _, p := range r.Peers {
						p.Thaw()
					}
				}
				r.Run(time.Second)
			}
		})
	}
}
