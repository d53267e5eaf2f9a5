package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
)

func TestAVoterThatNobodyRelievesKeepsNearItsCapacity(t *testing.T) {
	t.Parallel()
	if openbug.Fails(t, "KN15", "bytes that the voter holds") {
		return
	}
	const capacity = 5 << 20
	peers := simring.Servers(4)
	peers[0].Capacity = capacity
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: peers, Arcs: 1})
	for i := 0; i < 20 && w.app.Put(fmt.Sprint(i), string(make([]byte, 1<<20))) == nil; i++ {
		w.Run(time.Minute)
	}
	held, _ := w.arcOf(w.Peers[0], "0")
	require.Less(t, held.Bytes, uint64(2*capacity), "bytes that the voter holds")
}
