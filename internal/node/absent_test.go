package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestAVoterThatIsCutOffIsSentNoBlocksAndCatchesUp(t *testing.T) {
	t.Parallel()
	w := oneCohort(t, simring.Servers(4))
	coordinator := w.coordinator("k")
	others := slices.DeleteFunc(slices.Clone(w.Peers), func(p *simring.Peer) bool { return p == coordinator })
	heal := w.Partition(others[0].Host)
	w.Run(10 * time.Second)
	proposals := 0
	coordinator.Intercept(func(to host.Addr, m wire.Message) wire.Message {
		if _, ok := m.(*wire.Proposal); ok && to.ID == others[0].ID() {
			proposals++
		}
		return m
	})
	w.put("k", "while it was away")
	require.Zero(t, proposals)

	heal()
	others[1].Kill()
	w.put("k", "with its vote")
}
