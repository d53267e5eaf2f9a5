package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// stutter has peers run for only a third of the time, and has the app write meanwhile.
func (w *world) stutter(d time.Duration, peers ...*simring.Peer) {
	for end := w.Elapsed() + d; w.Elapsed() < end; {
		w.app.Go(putOf("k", "v"))
		for _, p := range peers {
			p.Freeze()
		}
		w.Run(46 * time.Millisecond)
		for _, p := range peers {
			p.Thaw()
		}
		w.Run(23 * time.Millisecond)
	}
}

func TestACoordinatorOnABusyMachineIsRelievedAndLeftToRest(t *testing.T) {
	t.Parallel()
	w := oneArc(t, simring.Servers(4), 0)
	busy := w.coordinator("k")
	w.stutter(10*time.Second, busy)
	require.NotEqual(t, busy.ID(), w.coordinator("k").ID())
	term := w.arc("k").Term
	w.stutter(3*time.Minute, busy)
	require.Equal(t, term, w.arc("k").Term)

	w.Run(10 * time.Minute)
	require.Equal(t, busy.ID(), w.coordinator("k").ID())
}

func TestTheRoleStaysWhenEveryMachineIsBusy(t *testing.T) {
	t.Parallel()
	w := oneArc(t, simring.Servers(4), 0)
	term := w.arc("k").Term
	w.stutter(time.Minute, w.Peers...)
	require.Equal(t, term, w.arc("k").Term)
}

func wideArc(t *testing.T, seed uint64) *world {
	t.Helper()
	return newWorld(t, simring.Config{World: sim.Config{Seed: seed}, Peers: mixed(19), Arcs: 1, Settings: wire.Settings{Voters: 19, ArcPeers: 64}})
}

// A second of that goes to timing the voters' uplinks, which none has had cause to do before.
func TestAStarvedCoordinatorIsRelievedWithinThreeSeconds(t *testing.T) {
	t.Parallel()
	for _, stall := range []time.Duration{40 * time.Millisecond, 150 * time.Millisecond} { // too brief for any voter to complain
		for seed := uint64(1); seed <= 3; seed++ {
			w := wideArc(t, seed)
			w.put("k", "v")
			w.writeEvery(20 * time.Millisecond)
			w.Run(20 * time.Second)
			starved := w.coordinator("k")
			for at := time.Duration(0); at < 3*time.Second; at += stall * 3 / 2 {
				w.After(at, starved.Freeze)
				w.After(at+stall, starved.Thaw)
			}
			w.Run(3 * time.Second)
			require.NotEqual(t, starved.ID(), w.coordinator("k").ID(), "seed %d, stalls of %v", seed, stall)
			require.Zero(t, w.termsIn(10*time.Second), "later terms, on seed %d", seed)
		}
	}
}

func TestAnArcThatIsOutKeepsACoordinatorThatAnswers(t *testing.T) {
	t.Parallel()
	w := wideArc(t, 1)
	w.put("k", "v")
	w.writeEvery(100 * time.Millisecond)
	coordinator := w.coordinator("k")
	gone := slices.DeleteFunc(slices.Clone(w.Peers), func(p *simring.Peer) bool { return p == coordinator })[:8]
	for _, p := range gone {
		p.Freeze()
	}
	w.Run(10 * time.Second) // until the voters know, they blame the coordinator
	require.Zero(t, w.termsIn(30*time.Second))
	for _, p := range gone {
		p.Thaw()
	}
	w.Run(2 * time.Second)
	w.put("k", "back")
}
