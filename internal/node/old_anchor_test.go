package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestAPeerWarnsOfAnOldAnchorInANewCheckpoint(t *testing.T) {
	t.Parallel()
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(4), Arcs: 2, Settings: wire.Settings{Voters: 4, ArcPeers: 64}})
	w.put("k", "v")
	s := w.newSteward("k")
	next := *s.trust.Charter()
	warningsAt := func(days time.Duration) string {
		next.Serial, next.Issued = next.Serial+1, wire.TimeOf(w.Now())
		identity.SetRenewed(&next, []wire.Time{next.Issued, next.Issued.Add(-days * 24 * time.Hour)})
		s.tellAll(&wire.Checkpoints{Chain: []wire.SignedCharter{w.Genesis.Sign(next)}})
		w.Run(15 * time.Second)
		return fmt.Sprint(w.Peers[0].Node.Status().Warnings)
	}
	require.NotContains(t, warningsAt(89), "90 days")
	require.Contains(t, warningsAt(91), "90 days")
	require.NotContains(t, warningsAt(0), "90 days")
}
