package v7

import (
	"bytes"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A split must say how many bytes each half has. Reading a large arc in one go would stall all of
// its voters at once, so a census reads the upper half a slice in each block. Writes behind its
// cursor keep the count exact.

// CensusBytes is how much one block, or a split of a small arc, may read.
const CensusBytes = 2 << 20

// censusOver sorts after every key of an arc's state.
var censusOver = []byte{'d' + 1}

// advanceCensus counts one more slice of an arc's upper half.
func advanceCensus(state kv.Reader, arc ring.Arc, tally *wire.Tally) {
	room := CensusBytes
	for _, within := range Ranges(arc.Halves()[1]) {
		if bytes.Compare(tally.Census, within.End) >= 0 {
			continue
		}
		if bytes.Compare(tally.Census, within.Start) > 0 {
			within.Start = tally.Census
		}
		stopped := false
		state.Scan(within, func(key, value []byte) bool {
			if stopped = room <= 0; stopped {
				tally.Census = key
				return false
			}
			room -= storedBytes(key, value)
			tally.Upper += uint64(storedBytes(key, value))
			return true
		})
		if stopped {
			return
		}
	}
	tally.Census = censusOver
}

func (b *block) takeCensus() {
	if !b.counted && b.Arc.Depth < ring.MaxDepth {
		b.counted = true
		advanceCensus(&b.layer, b.Arc, &b.Tally)
	}
}

// count records that a key has grown or shrunk.
func (b *block) count(key []byte, growth int) {
	grow := func(total *uint64) { *total = uint64(max(0, int64(*total)+int64(growth))) }
	grow(&b.Tally.Bytes)
	if bytes.Compare(key, b.Tally.Census) < 0 && halfOf(b.Arc, positionOf(key)) == 1 {
		grow(&b.Tally.Upper)
	}
}
