package txn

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
		if bytes.Compare(tally.Census, within.End) >= 0 || space(within.Start[1]) == spaceValue {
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
			if tally.Upper += uint64(storedBytes(key, value)); space(key[1]) == spaceHead {
				tally.Upper += uint64(apartBytes(key, decodeHead(value)))
			}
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
	if grow(&b.Tally.Bytes); space(key[1]) == spaceValue && len(b.Tally.Census) > 0 {
		key = spaceHead.twin(key) // a census counts it with its head
	}
	if bytes.Compare(key, b.Tally.Census) < 0 && halfOf(b.Arc, positionOf(key)) == 1 {
		grow(&b.Tally.Upper)
	}
}

// Split gives each half's Tally.Bytes. It is not ok until the census is over or nearly so, nor
// while a half would be left with an intent but no copy of its request, which takes an intent
// that has outlived one split already. See halvesKeepEra too.
func Split(state kv.Reader, arc ring.Arc, tally wire.Tally) (sizes [2]uint64, ok bool) {
	defer Blame(arc)
	if arc.Depth >= ring.MaxDepth {
		return sizes, false
	}
	advanceCensus(state, arc, &tally)
	halves := arc.Halves()
	ok = bytes.Equal(tally.Census, censusOver) && holdsRequests(state, halves[0]) && holdsRequests(state, halves[1]) &&
		halvesKeepEra(state, arc) && halvesKeepReservations(state, arc)
	return [2]uint64{tally.Bytes - min(tally.Upper, tally.Bytes), tally.Upper}, ok
}
