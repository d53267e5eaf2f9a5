package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Each side of a cut is recovered, and the winner's next cohort is anchored. The checkpoint gets to the loser before the cut heals.
func TestALoserThatHasTheWinnersCheckpointConfirmsNoWrite(t *testing.T) {
	t.Parallel()
	if openbug.Fails(t, "R531") {
		return
	}
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(8), Arcs: 1, Settings: wire.Settings{Voters: 8, ArcPeers: 1000}})
	w.put("k", "before")
	loser := &side{slices.Clone(w.Peers[:4]), w.newSteward("k"), w.NewApp("shop")}
	winner := &side{slices.Clone(w.Peers[4:]), w.newSteward("k"), w.NewApp("shop")}
	heal := w.Cut(func(from, to *sim.Host) bool {
		return slices.Contains(loser.hosts(), from) != slices.Contains(loser.hosts(), to)
	})
	for _, s := range []*side{loser, winner} {
		s.steward.publish(s.steward.plan().Revived)
		w.Run(10 * time.Second)
		require.NoError(t, s.app.Put("k", "recovered"))
	}
	winner.grow(t, w)
	winner.anchor(t)
	loser.steward.tellAll(&wire.Checkpoints{Chain: winner.steward.trust.Since(0)})
	w.Run(time.Minute)
	for _, p := range loser.peers {
		require.Equal(t, winner.steward.trust.Charter().Anchors, p.Trust.Charter().Anchors, "set-up: it has the checkpoint")
	}

	confirmed := loser.app.Put("k", "late") == nil
	heal()
	w.Run(5 * time.Minute)
	got, err := w.NewApp("shop").Get("k")
	require.NoError(t, err)
	if confirmed {
		require.Equal(t, "late", string(got.Value), "a confirmed write is missing")
	}
}
