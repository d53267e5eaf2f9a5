package simring_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
)

var seatings = flag.Uint64("seatings", 1, "how many histories the search for a loss among newcomers tries")

// From about when a storm's copies begin, newcomers are wiped, peers lose power, and the ring is cut.
func TestFaultsAroundASeatingLoseNoAdd(t *testing.T) {
	t.Parallel()
	for seed := range *seatings {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(570000+seed, 1))
			w := newTrialAmongPhones(t, 20*random.IntN(2))
			strangers := slices.DeleteFunc(slices.Clone(w.Peers), func(p *simring.Peer) bool { return p.Holding(0) != nil })
			var saved, unsure int64
			addFor := func(seconds int) {
				for end := w.Elapsed() + time.Duration(seconds)*time.Second; w.Elapsed() < end; w.Run(time.Second) {
					unsure++
					if reply, err := w.app.Do(client.Op{Kind: client.OpAdd, Key: "count", Amount: 1}); err == nil {
						gained := reply.Results[0].Number - saved
						require.Positive(t, gained)
						require.LessOrEqual(t, gained, unsure)
						saved, unsure = saved+gained, unsure-gained
					}
				}
			}
			w.storm(3 + random.IntN(4))
			addFor(20 + random.IntN(30))
			seated := 0
			for range 12 {
				seated = max(seated, len(w.newcomers()))
				end := w.strike(random, strangers)
				addFor(random.IntN(8))
				end()
				addFor(random.IntN(30))
			}
			t.Logf("up to %d peers were copying, and %d adds were saved", seated, saved)
			w.requireServes()
			before := saved
			addFor(10)
			require.Greater(t, saved, before)
		})
	}
}

// strike picks some running peers, and cuts them off, or cuts their power, or wipes the strangers among them.
func (w trial) strike(random *rand.Rand, strangers []*simring.Peer) (end func()) {
	kind, share := []string{"cut", "power", "wipe"}[random.IntN(3)], []float64{0.2, 0.5, 1}[random.IntN(3)]
	struck := slices.DeleteFunc(slices.Clone(w.Peers), func(p *simring.Peer) bool {
		return !p.Up() || random.Float64() > share || kind == "wipe" && !slices.Contains(strangers, p)
	})
	if kind == "cut" {
		var side []*sim.Host
		for _, p := range struck {
			side = append(side, p.Host)
		}
		return w.Partition(side...)
	}
	for _, p := range struck {
		if p.PowerOff(); kind == "wipe" {
			p.Wipe()
		}
	}
	return func() {
		for _, p := range struck {
			p.Restart()
		}
	}
}
