package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// This is TestBusyMachinesKeepTheirCoordinator, with its load and its limit, on 20 seeds in place of one.
func TestBusyMachinesKeepTheirCoordinatorOnEverySeed(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 20; seed++ {
		for _, stall := range []time.Duration{500 * time.Millisecond, time.Second} {
			w := newWorld(t, simring.Config{
				World: sim.Config{Seed: seed}, Peers: mixed(19), Arcs: 1, Settings: wire.Settings{Voters: 19, ArcPeers: 64},
			})
			w.put("k", "v")
			w.writeEvery(200 * time.Millisecond)
			for _, p := range w.Peers {
				w.starve(p, stall)
			}
			assert.Zero(t, w.termsIn(40*time.Second), "seed %d, stalls of up to %v", seed, stall)
		}
	}
}
