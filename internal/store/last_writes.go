package store

import (
	"hash/maphash"
	"math"

	"github.com/lanternfield/ringcohort/internal/kv"
)

// Pebble's write buffers have no filters, and searching them was four fifths of a lookup. Few keys are there, so the
// store notes which may be, and looks for the others in the tables alone.

// bufferedKeyBytes gives a few slots to each key that a write buffer can hold.
const bufferedKeyBytes = 128

// lastWrites has, for each key of arcs' data, the number of a write no earlier than the last that changed it.
type lastWrites struct {
	seed maphash.Seed
	// slots are shared by hash. They keep a number's low bits, and so may make a very old one seem recent.
	slots []uint32
	// all is the last write that may have changed any key.
	all uint64
}

func newLastWrites(bufferBytes uint64) lastWrites {
	return lastWrites{seed: maphash.MakeSeed(), slots: make([]uint32, bufferBytes/bufferedKeyBytes+1), all: math.MaxUint64}
}

func (w *lastWrites) slot(key []byte) *uint32 {
	return &w.slots[(maphash.Bytes(w.seed, key)>>32)*uint64(len(w.slots))>>32]
}

func (w *lastWrites) change(key []byte, number uint64) { *w.slot(key) = uint32(number) }

func (w *lastWrites) clear(within kv.Range, number uint64) {
	if within.Overlaps(arcData) {
		w.all = max(w.all, number)
	}
}

// of is given the number of the latest write.
func (w *lastWrites) of(key []byte, written uint64) uint64 {
	return max(w.all, written-min(uint64(uint32(written)-*w.slot(key)), written))
}
