package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// aQuarterOfTheTime starts a spell of up to longest, again and again.
func (w *world) aQuarterOfTheTime(longest time.Duration, spell func(time.Duration)) {
	length := time.Duration(w.Rand().Int64N(int64(longest)))
	spell(length)
	w.After(length+time.Duration(w.Rand().Int64N(int64(3*longest))), func() { w.aQuarterOfTheTime(longest, spell) })
}

// shareCores pauses the peers in so many groups, each of which stops and goes on together.
func (w *world) shareCores(cores int, longest time.Duration) {
	for core := range cores {
		w.aQuarterOfTheTime(longest, func(length time.Duration) {
			for i := core; i < len(w.Peers); i += cores {
				w.Peers[i].Freeze()
				w.After(length, w.Peers[i].Thaw)
			}
		})
	}
}

func TestAHostThatLosesAQuarterOfItsTimeKeepsItsCoordinator(t *testing.T) {
	t.Parallel()
	for name, starve := range map[string]func(*world){
		"each by itself": func(w *world) {
			for _, p := range w.Peers {
				p.SetPauses(sim.Pauses{Share: 0.25, Mean: 100 * time.Millisecond})
			}
		},
		"each by itself, for longer": func(w *world) { w.shareCores(19, time.Second) },
		"on four cores":              func(w *world) { w.shareCores(4, 600*time.Millisecond) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := uint64(1); seed <= 3; seed++ {
				w := newWorld(t, simring.Config{
					World: sim.Config{Seed: seed}, Peers: mixed(19), Arcs: 1, Settings: wire.Settings{Voters: 19, ArcPeers: 64},
				})
				w.put("k", "v")
				var calls []*simring.Call
				for at := time.Duration(0); at < 60*time.Second; at += 100 * time.Millisecond {
					w.After(at, func() { calls = append(calls, w.app.Go(putOf("k", "busy"))) })
				}
				starve(w)
				w.Run(10 * time.Second) // until then, some voters have not seen a pause of their own
				terms, failed := w.termsIn(56*time.Second), 0
				for _, call := range calls {
					if _, err := call.Wait(); err != nil {
						failed++
					}
				}
				t.Log("RES", name, seed, terms, failed)
				assert.Zero(t, terms, "terms, on seed %d", seed)
				assert.Zero(t, failed, "failed writes, on seed %d", seed)
			}
		})
	}
}

func TestAnArcWithAQuarterTooLittleCPUAnswersAllAndKeepsItsCoordinator(t *testing.T) {
	t.Parallel()
	const lasting = 10 * time.Second
	coresUsed := func(cores int) float64 {
		w := newWorld(t, simring.Config{
			World: sim.Config{Seed: 1, Cores: cores}, Peers: mixed(19), Arcs: 1, Settings: wire.Settings{Voters: 19, ArcPeers: 64},
		})
		w.put("k", "v")
		var calls []*simring.Call
		for at := time.Duration(0); at < lasting; at += 2800 * time.Microsecond {
			w.After(at, func() { calls = append(calls, w.app.Go(putOf(at.String(), "busy"))) })
		}
		before := w.CPU()
		assert.Zero(t, w.termsIn(lasting), "terms, on %d cores", cores)
		used := w.CPU() - before
		for _, call := range calls {
			_, err := call.Wait()
			assert.NoError(t, err)
		}
		return used.Seconds() / lasting.Seconds()
	}
	assert.Greater(t, coresUsed(8), 4.0/3, "set-up: one core is a quarter too little")
	assert.InDelta(t, 1, coresUsed(1), 0.05, "set-up: it is full")
}
