package transport

import (
	"slices"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestMessagesThatSwellAreDecodedOnlyAsThereIsRoom(t *testing.T) {
	const links, lists, items = 12, 500, 1024
	const decodedBytes = lists * items * int(unsafe.Sizeof(wire.Item{}))
	result := wire.Result{Ops: slices.Repeat(wire.OpResults{{Items: make([]wire.Item, items)}}, lists)}
	frame := new(encoded).frameOf(&wire.Submit{Entries: []wire.Entry{{Evidence: []wire.Receipt{{Results: []wire.Proven{{Result: result}}}}}}})
	inBubble(t, func(t *testing.T) {
		peer, start := piped(t)
		app := start(wire.RoleApp)
		var bare []*connection
		for range links {
			bare = append(bare, app.bareLink(peer.at()))
		}
		time.Sleep(time.Millisecond)
		idle, last := peer.counters.heldBytes.Load(), len(frame)-1
		for _, k := range bare {
			k.write(frame[:last])
		}
		time.Sleep(time.Millisecond)
		peer.Call(func() {
			for _, k := range bare {
				k.write(frame[last:])
			}
			time.Sleep(time.Second) // the loop is busy, and its readers are not
			peer.mu.Lock()
			defer peer.mu.Unlock()
			waiting := 0
			for _, e := range peer.inbox {
				if e.message != nil {
					waiting += decodedBytes
					assert.Greater(t, int(e.cost), decodedBytes)
				}
			}
			assert.Positive(t, waiting)
			assert.LessOrEqual(t, waiting, peer.budget.heldBytes)
		})
		time.Sleep(time.Second)
		require.EqualValues(t, links, len(peer.got)+int(peer.Stats().Dropped), "each is served or shed in its turn")
		require.True(t, peer.parsed.TryAcquire(int64(peer.budget.heldBytes)), "all the room comes back")
		require.Equal(t, idle, peer.counters.heldBytes.Load())
	})
}
