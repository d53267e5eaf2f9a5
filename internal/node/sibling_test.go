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

// Some holders sleep while their arc splits and its first half is lost and recovered. The second half is never touched.
func TestARecoveryHaltsNobodyInTheSiblingArc(t *testing.T) {
	t.Parallel()
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 2}, Peers: simring.Servers(26), Arcs: 1, Settings: wire.Settings{Voters: 19, Standbys: 7, ArcPeers: 24}})
	var keys [2]string
	for i := 0; keys[0] == "" || keys[1] == ""; i++ {
		keys[w.app.Position(fmt.Sprint("k", i))>>63] = fmt.Sprint("k", i)
	}
	w.put(keys[0], "v")
	w.put(keys[1], "v")
	first, second := w.app.Position(keys[0]), w.app.Position(keys[1])
	sleepers := slices.Concat(w.Voters(first)[13:], w.Standbys(first))
	killAll(sleepers)
	for range 24 {
		w.Join(simring.PeerConfig{})
	}
	require.True(t, w.Await(90*time.Minute, func() bool { return w.Arc(first).Arc == "0*" && w.Arc(second).Arc == "1*" }), "set-up: the arc splits")
	w.Run(10 * time.Minute)

	only := slices.DeleteFunc(w.Voters(first), func(p *simring.Peer) bool { return slices.Contains(w.Voters(second), p) || !p.Up() })
	killAll(only[:7])
	w.Run(time.Minute)
	s := w.newSteward(keys[0])
	revived := s.plan().Revived
	sibling := w.newSteward(keys[1])
	sibling.tellAll(&wire.Locate{Position: second})
	next := *s.trust.Charter()
	next.Serial, next.Anchors = 1, []wire.Anchor{revived.Anchor(), sibling.lost.Lasting(0).Anchor()}
	require.NoError(t, s.trust.Adopt(new(w.Genesis.Sign(next))))
	s.tellAll(&wire.Located{Position: first, Lineage: &wire.Lineage{Checkpoints: s.trust.Since(0), Cohort: revived.Cohort}})
	w.Run(time.Minute)
	w.expect(keys[0], "v")
	w.expect(keys[1], "v")

	restartAll(sleepers)
	w.Run(10 * time.Minute)
	var halted []string
	for _, p := range sleepers {
		if arc := p.Holding(second); warns(p, "arc 1* refuses its keys: the stewards have halted it") {
			halted = append(halted, fmt.Sprintf("%v: %s in epoch %d of %d", p, arc.Role, arc.Epoch, w.Arc(second).Epoch))
		}
	}
	require.Empty(t, halted, "these are halted in an arc that the stewards never touched")
}
