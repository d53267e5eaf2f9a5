package simring_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// The ring then doubles, which at its charter's width would split it.
func TestACheckpointRaisesARunningRingsSettings(t *testing.T) {
	t.Parallel()
	w := newHonestRing(t, simring.Config{Peers: simring.Servers(14), Arcs: 1, Settings: wire.Settings{Voters: 4, Standbys: 2, ArcPeers: 16}})
	voters, raised := w.Voters(0), *w.Peers[0].Trust.Charter()
	raised.Serial, raised.Settings = 1, wire.Settings{Voters: 4, Standbys: 6, ArcPeers: 64}
	w.app.Process().Send(w.Peers[0].Addr(), &wire.Checkpoints{Chain: []wire.SignedCharter{w.Genesis.Sign(raised)}})
	for n := 0; len(w.Standbys(0)) < 6; n++ {
		require.Less(t, n, 120, "the arc has %d standbys after ten minutes", len(w.Standbys(0)))
		require.NoError(t, w.app.Put(fmt.Sprint(n), "saved"))
		w.Run(5 * time.Second)
	}
	require.Equal(t, voters, w.Voters(0))

	for range 16 {
		w.Join(simring.PeerConfig{})
	}
	w.Run(5 * time.Minute)
	require.Equal(t, "*", w.Voters(0)[0].Holding(0).Arc)
	require.Len(t, w.Standbys(0), 6)
	require.NoError(t, w.app.Put("after", "saved"))
}
