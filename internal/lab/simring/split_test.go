package simring_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestAnArcWhoseBytesAreAtOnePositionDoesNotSplitAgainAndAgain(t *testing.T) {
	t.Parallel()
	r, err := simring.New(simring.Config{
		World: sim.Config{Seed: 1}, Peers: simring.Servers(1), Settings: wire.Settings{Voters: 1, ArcPeers: 16}, DeclaredBytes: 3 << 30,
		AtOnePosition: true,
	})
	require.NoError(t, err)
	app := r.NewApp("shop")
	r.Run(3 * time.Second)
	require.NoError(t, app.Put("k", "v"))
	r.Run(30 * time.Minute)
	require.Greater(t, r.Arc(0).Bytes, uint64(2<<30))
	require.Len(t, r.Peers[0].Node.Status().Arcs, 1)
}

func TestAWideArcSplitsAtEightGiB(t *testing.T) {
	t.Parallel()
	for bytes, arcs := range map[uint64]int{7 << 30: 1, 9 << 30: 2, 17 << 30: 4} {
		w := newHonestRing(t, simring.Config{Peers: simring.Servers(4), Settings: wire.Settings{Voters: 4, ArcPeers: 64}, DeclaredBytes: bytes})
		w.Run(3 * time.Minute)
		held := w.Peers[0].Node.Status().Arcs
		require.Len(t, held, arcs)
		for _, arc := range held {
			require.InEpsilon(t, bytes/uint64(arcs), arc.Bytes, 0.01)
		}
	}
}
