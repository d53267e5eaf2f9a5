package node_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
)

func TestAPausedHoldingThatFaultsAsItReopensMakesOneCopy(t *testing.T) {
	t.Parallel()
	peers, faults := simring.Servers(4), 0
	peers[0].Faulted = func(error) { faults++ }
	w := oneArc(t, peers, 0)
	w.put("k", "saved")
	w.Run(5 * time.Second)
	w.put("k", "saved again") // a block to run again as the holding opens
	for _, p := range w.Peers {
		p.Kill()
	}
	p := w.Peers[0]
	p.Disk().Write([]kv.Change{{Key: binary.BigEndian.AppendUint64([]byte("du"), 0), Value: []byte("no record")}})
	p.Restart()
	w.Run(time.Second)
	require.Equal(t, 1, faults)

	copies := p.Node.ReplacePaused()
	require.Equal(t, 2, faults)
	require.Equal(t, 1, copies)
}
