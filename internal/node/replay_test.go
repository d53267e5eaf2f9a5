package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/safety"
	"github.com/lanternfield/ringcohort/internal/txn"
)

func storedRequests(disk kv.Reader) (count int) {
	disk.Scan(kv.Prefixed(txn.MemoPrefix), func(_, _ []byte) bool {
		count++
		return true
	})
	return count
}

// addToAll adds 1 to each of so many counters at one instant.
func (w *world) addToAll(counters int) {
	var calls []*simring.Call
	for i := range counters {
		calls = append(calls, w.app.Go(client.Txn{Ops: []client.Op{{Kind: client.OpAdd, Key: fmt.Sprint("key", i), Amount: 1}}}))
	}
	for _, call := range calls {
		_, err := call.Wait()
		require.NoError(w.t, err)
	}
}

func TestBlocksReplayWhatWaitedInMemoryAtAPowerCut(t *testing.T) {
	t.Parallel()
	const counters, bursts = 100, 2
	w := servers(t, 7)
	for cut := 1; cut <= 3; cut++ {
		for range bursts {
			w.addToAll(counters)
		}
		coordinator := w.coordinator("key0")
		w.Run(20 * time.Millisecond) // its next sync
		before, _ := w.arcOf(coordinator, "key0")
		for _, p := range w.Peers {
			p.PowerOff()
		}
		require.Less(t, storedRequests(coordinator.Disk()), cut*bursts*counters, "nothing was waiting")

		coordinator.Restart()
		w.Run(time.Second)
		alone, _ := w.arcOf(coordinator, "key0")
		require.GreaterOrEqual(t, alone.Height+safety.Window, before.Height, "only the commits since its last vote may have been unsynced")
		require.GreaterOrEqual(t, storedRequests(coordinator.Disk()), (cut*bursts-1)*counters)

		for _, p := range w.Peers {
			if p != coordinator {
				p.Restart()
			}
		}
		w.Run(10 * time.Second)
		for i := range counters {
			got, err := w.app.Get(fmt.Sprint("key", i))
			require.NoError(t, err)
			require.EqualValues(t, cut*bursts, got.Number)
		}
	}
}
