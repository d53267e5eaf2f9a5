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

func TestAPeerFindsOutThatANearbyArcHasNoHolder(t *testing.T) {
	t.Parallel()
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(40), Arcs: 4, Settings: wire.Settings{Voters: 4, Standbys: 1}})
	holds := func(p *simring.Peer) bool {
		_, ok := w.arcOf(p, "k")
		return ok
	}
	holders := slices.DeleteFunc(slices.Clone(w.Peers), func(p *simring.Peer) bool { return !holds(p) })
	others := slices.DeleteFunc(slices.Clone(w.Peers), holds)
	expect := func(held bool) {
		t.Helper()
		var answers []bool
		for _, p := range others {
			p.Node.CheckNearbyArcs(func(got bool) { answers = append(answers, got) })
		}
		w.Run(time.Minute)
		require.Equal(t, slices.Repeat([]bool{held}, len(others)), answers)
	}
	expect(true)
	killAll(holders)
	expect(false)
	restartAll(holders)
	w.Run(time.Minute)
	expect(true)
}

func TestAPeerLooksAtEveryArcThatItMayHaveHeld(t *testing.T) {
	t.Parallel()
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(40), Arcs: 256, Settings: wire.Settings{Voters: 4}})
	asker := w.Voters(1 << 63)[0]
	killAll(w.Voters(0))
	var answers []bool
	asker.Node.CheckNearbyArcs(func(held bool) { answers = append(answers, held) })
	require.True(t, w.RunUntil(5*time.Minute, func() bool { return len(answers) > 0 }))
	require.Equal(t, []bool{false}, answers)
}

// The one holder that is left may lack the last writes, which a store that was set aside still has.
func TestAnArcThatIsOutDoesNotCountAsHeld(t *testing.T) {
	t.Parallel()
	w := oneArc(t, simring.Servers(4), 0)
	w.put("k", "saved")
	killAll(w.Peers[1:])
	var answers []bool
	w.Peers[0].Node.CheckNearbyArcs(func(held bool) { answers = append(answers, held) })
	w.Run(time.Minute)
	require.Equal(t, []bool{false}, answers)
}
