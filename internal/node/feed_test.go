package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestAStandbyOfABusyArcAsksForEachBlockOnce(t *testing.T) {
	t.Parallel()
	w := servers(t, 20)
	w.put("k", "v")
	w.Run(3 * time.Second)
	standby, heights, sent := w.Peer(w.arc("k").Standbys[0]), map[wire.BlockName]bool{}, 0
	w.pass = func(_, to *sim.Host, m wire.Message) bool {
		if chain, ok := m.(*wire.Chain); ok && to == standby.Host {
			for i := range chain.Blocks {
				heights[wire.BlockName{Height: chain.Blocks[i].Height, Hash: chain.Cohort}] = true
			}
			sent += len(chain.Blocks)
		}
		return true
	}
	w.putEvery(10*time.Millisecond, 3*time.Second)
	require.Greater(t, len(heights), 30)
	require.Less(t, sent, len(heights)*11/10, "only those that were not yet committed may come again")
}
