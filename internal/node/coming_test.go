package node_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestALargeAnswerCrossesAHomeUplinkOnce(t *testing.T) {
	t.Parallel()
	w := newWorld(t, simring.Config{
		World: sim.Config{Seed: 3, Link: sim.Link{RTT: 80 * time.Millisecond, UpBytesPerSecond: 1.25e6}},
		Peers: mixed(19), Arcs: 1, Settings: wire.Settings{Voters: 19, ArcPeers: 64},
	})
	w.put("small", "v")
	w.app.Go(putOf("large", strings.Repeat("x", 1<<20)))
	w.Run(40 * time.Second)
	term, copies := w.arc("large").Term, 0
	w.pass = func(_, _ *sim.Host, m wire.Message) bool {
		if m.Msgsize() > 1<<20 {
			copies++
		}
		return true
	}
	const gets = 5
	for range gets {
		for range 5 {
			_, err := w.app.Get("small")
			require.NoError(t, err)
		}
		got, err := w.app.Get("large")
		require.NoError(t, err)
		require.Len(t, got.Value, 1<<20)
		w.Run(10 * time.Second)
	}
	require.Equal(t, gets, copies)
	require.Equal(t, term, w.arc("large").Term)
}
