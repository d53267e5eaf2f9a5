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

// Three servers hand a phone's arc to newcomers and go. The phone loses power just after the handoff, and nobody can dial it.
func TestAPeerThatRestartsAfterAHandoffFindsItsNewFellows(t *testing.T) {
	for _, leaves := range []bool{false, true} {
		for seed := range uint64(6) {
			t.Run(fmt.Sprint("leaves ", leaves, ", seed ", seed), func(t *testing.T) {
				t.Parallel()
				w := newHonestRing(t, simring.Config{
					World: sim.Config{Seed: seed + 1}, Peers: append(simring.Servers(3), simring.PeerConfig{NAT: true}), Settings: wire.Settings{Voters: 4, ArcPeers: 1000},
				})
				require.NoError(t, w.app.Put("k", "saved"))
				servers, phone := slices.Clone(w.Peers[:3]), w.Peers[3]
				w.Run(2 * time.Minute)
				for _, p := range servers {
					p.Leave()
				}
				w.Run(3 * time.Second)
				var newcomers []*simring.Peer
				for range servers {
					newcomers = append(newcomers, w.Join(simring.PeerConfig{}))
				}
				if leaves {
					newcomers = append(newcomers, w.Join(simring.PeerConfig{}))
					phone.Node.Leave()
				}
				require.True(t, w.Await(2*time.Minute, func() bool { return w.seated(0, newcomers...) == len(newcomers) }), "set-up: the newcomers are seated")
				phone.PowerOff()
				require.True(t, w.Await(2*time.Minute, func() bool { return !slices.ContainsFunc(servers, (*simring.Peer).Up) }), "set-up: the servers go")
				w.Run(10 * time.Minute) // its router forgets the newcomers
				phone.Restart()
				back := func() bool {
					held := phone.Holding(0)
					return held != nil && held.Current && held.Cohort == w.Arc(0).Cohort
				}
				if leaves {
					phone.Node.Leave()
					back = func() bool { return new(phone.Node.Status()).Left() }
				}
				require.True(t, w.Await(3*time.Minute, back), "%q", phone.Node.Status().Warnings)
			})
		}
	}
}
