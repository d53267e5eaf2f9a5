package simring_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Declared bytes all count in an arc's lower half, as those of one position would.
func TestAnArcWhoseBytesAreAtOnePositionDoesNotSplitAgainAndAgain(t *testing.T) {
	t.Parallel()
	r, err := simring.New(simring.Config{
		World: sim.Config{Seed: 1}, Peers: simring.Servers(1), Settings: wire.Settings{Voters: 1, ArcPeers: 16}, DeclaredBytes: 3 << 30,
	})
	require.NoError(t, err)
	app := r.NewApp("shop")
	r.Run(3 * time.Second)
	require.NoError(t, app.Put("k", "v"))
	r.Run(30 * time.Minute)
	require.Greater(t, r.Arc(0).Bytes, uint64(2<<30))
	require.Len(t, r.Peers[0].Node.Status().Arcs, 1)
}
