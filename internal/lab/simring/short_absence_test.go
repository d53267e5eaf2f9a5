package simring_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestAVoterOfALargeArcReplaysWhatItMissed(t *testing.T) {
	t.Parallel()
	w := newHonestRing(t, simring.Config{
		World: sim.Config{Link: sim.Link{RTT: 4 * time.Millisecond}}, Peers: simring.Servers(4),
		Settings: wire.Settings{Voters: 4, ArcPeers: 64}, DeclaredBytes: 4e9,
	})
	require.NoError(t, w.app.Put("k", "v"))
	away, before := w.Voters(0)[3], w.Arc(0).Height
	away.Kill()
	for w.Arc(0).Height < before+2500 { // more than two of a small arc's segments
		require.NoError(t, w.app.Put("k", "v"))
	}
	copied := false
	w.Filter(func(_, _ *sim.Host, m wire.Message) bool {
		_, asks := m.(*wire.CopyAsk)
		copied = copied || asks
		return true
	})
	away.Restart()
	require.True(t, w.Await(time.Minute, func() bool { return away.Holding(0) != nil && away.Holding(0).Height >= before+2500 }))
	require.False(t, copied, "it had others scan the arc")
}
