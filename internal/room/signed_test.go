package room_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/courier/couriertest"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/room"
)

const mib = 1 << 20

// holder has two arcs, and a budget of 16 MiB.
type holder struct {
	*room.Meter
	clock *couriertest.Ring
	disk  memoryDisk
	// claimed is the arcs' sizes, which the first does not raise if it hides.
	claimed            []room.Stored
	hides, dispensable bool
	keys               byte
}

type (
	memoryDisk struct {
		*kv.Memory
		unusedDisk
	}
	unusedDisk struct{ kv.Disk }
)

func (memoryDisk) Snapshot() kv.Snapshot { return nil }

var halves, megabyte = ring.Divide(1), make([]byte, mib)

func newHolder() *holder {
	h := &holder{clock: couriertest.New(), disk: memoryDisk{Memory: kv.NewMemory()}, claimed: []room.Stored{{Arc: halves[0]}, {Arc: halves[1]}}, dispensable: true}
	h.restart()
	return h
}

func (h *holder) restart() {
	h.Meter = room.NewMeter(room.Config{
		Clock: h.clock, Disk: h.disk, Budget: func() uint64 { return 16 * mib }, Dispensable: func() bool { return h.dispensable },
		Claimed:   func() []room.Stored { return []room.Stored{h.claimed[0], h.claimed[1]} },
		Footprint: func(arc ring.Arc) [2][]kv.Range { return [2][]kv.Range{{kv.Prefixed([]byte{byte(arc.Start >> 63)})}} },
	})
	h.upkeep()
}

func (h *holder) upkeep() {
	h.Review()
	h.clock.Run(time.Second)
}

// grow commits up to so many blocks of 1 MiB, and gives how many were borne.
func (h *holder) grow(arc byte, full bool, most int) (blocks int) {
	for ; blocks < most; blocks++ {
		block := kv.NewLayer(h.disk)
		if block.Set([]byte{arc, h.keys}, megabyte); !h.Bears(halves[arc], full, block) {
			break
		}
		h.Commits(halves[arc], block)
		h.disk.Write(block.Changes())
		if h.keys++; !h.hides {
			h.claimed[arc].Bytes += mib
		}
		h.upkeep()
	}
	return blocks
}

func TestSignedBlocksEndAtALeewayPastTheRoom(t *testing.T) {
	h := newHolder()
	require.InDelta(t, 12+32, h.grow(0, false, 200), 2)
	h.restart()
	require.Zero(t, h.grow(0, false, 200))
	require.InDelta(t, 64, h.grow(0, true, 200), 2, "a full arc's blocks")
	require.InDelta(t, 8, h.grow(1, false, 200), 1, "the other arc may still grow to its share")

	deletes := kv.NewLayer(h.disk)
	deletes.Delete([]byte{0, 0})
	require.True(t, h.Bears(halves[0], false, deletes))
	h.dispensable = false
	require.Equal(t, 5, h.grow(0, false, 5), "a small ring may need its vote")
}

func TestAnArcThatHidesItsSizeIsStoppedToo(t *testing.T) {
	h := newHolder()
	h.hides = true
	require.Less(t, h.grow(0, false, 200), 110)
	h.restart()
	require.Zero(t, h.grow(0, false, 200))
}
