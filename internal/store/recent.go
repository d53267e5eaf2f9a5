package store

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"

	"github.com/lanternfield/ringcohort/internal/kv"
)

const (
	// slotBytes is roughly what the index spends on a record.
	slotBytes = 32
	// largestRecent keeps large values from pushing out the small, hot records.
	largestRecent = 4 << 10
	slabBytes     = 32 << 10
	// A record follows the lengths of its key and of its value, which is 0 for none.
	lengthsBytes = 2 + 2
)

// arcData is the keys of arcs' state, whose values nobody keeps for long.
var arcData = kv.Prefixed([]byte("d"))

// recent remembers records that were lately read, and keys that were not found, since a lookup
// here costs a twentieth of one in Pebble. They lie in slabs and hold no pointers, so the garbage collector
// has nothing to follow. A slab is never written over. When they are too many the oldest goes, hot records
// and all: those are soon back, and a hit need not note anything.
type recent struct {
	seed maphash.Seed
	// offsets has each record's by its key's hash, counted from the first slab that there ever was.
	offsets map[uint64]uint64
	slabs   [][]byte
	dropped uint64
	// live is the bytes of the records that offsets names.
	live, limit int
}

func newRecent(limitBytes int) recent {
	return recent{seed: maphash.MakeSeed(), offsets: map[uint64]uint64{}, limit: limitBytes}
}

func firstRecord(slab []byte) (key, value []byte, size int) {
	split := lengthsBytes + int(binary.LittleEndian.Uint16(slab))
	size = split + int(binary.LittleEndian.Uint16(slab[2:]))
	if size > split {
		value = slab[split:size:size]
	}
	return slab[lengthsBytes:split], value, size
}

func (r *recent) at(offset uint64) (key, value []byte, size int) {
	return firstRecord(r.slabs[offset/slabBytes-r.dropped][offset%slabBytes:])
}

func (r *recent) get(key []byte) ([]byte, bool) {
	offset, ok := r.offsets[maphash.Bytes(r.seed, key)]
	if !ok {
		return nil, false
	}
	found, value, _ := r.at(offset)
	if !arcData.Contains(key) {
		value = bytes.Clone(value) // or its keeper would keep the slab
	}
	return value, bytes.Equal(found, key)
}

// put notes a key's value, which may be nil. Blocks and votes are always being written and seldom read.
func (r *recent) put(key, value []byte) {
	if !kv.Agreement.Contains(key) {
		hash, _ := r.forget(key)
		r.keep(hash, key, value)
	}
}

func (r *recent) keep(hash uint64, key, value []byte) {
	if len(key)+len(value) > largestRecent {
		return
	}
	r.add(hash, key, value)
	for len(r.slabs) > 1 && len(r.slabs)*slabBytes+len(r.offsets)*slotBytes > r.limit {
		r.dropOldest()
	}
}

// change keeps a record up to date. One that nobody has read, such as a copy's, would only push others out.
func (r *recent) change(c kv.Change) {
	if hash, had := r.forget(c.Key); had && c.Value != nil && !kv.Agreement.Contains(c.Key) {
		r.keep(hash, c.Key, c.Value)
	}
}

func (r *recent) add(hash uint64, key, value []byte) {
	size := lengthsBytes + len(key) + len(value)
	if len(r.slabs) == 0 || len(r.slabs[len(r.slabs)-1])+size > slabBytes {
		r.slabs = append(r.slabs, make([]byte, 0, slabBytes))
	}
	last := len(r.slabs) - 1
	slab := r.slabs[last]
	r.offsets[hash], r.live = (r.dropped+uint64(last))*slabBytes+uint64(len(slab)), r.live+size
	slab = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint16(slab, uint16(len(key))), uint16(len(value)))
	r.slabs[last] = append(append(slab, key...), value...)
}

// dropOldest keeps that slab's records after all, if over a third of the full slabs is records that have been replaced.
func (r *recent) dropOldest() {
	slab, offset, sparse := r.slabs[0], r.dropped*slabBytes, r.live < (len(r.slabs)-1)*slabBytes/3*2
	r.slabs[0], r.slabs, r.dropped = nil, r.slabs[1:], r.dropped+1
	for len(slab) > 0 {
		key, value, size := firstRecord(slab)
		hash := maphash.Bytes(r.seed, key)
		if current, ok := r.offsets[hash]; ok && current == offset {
			if r.live -= size; sparse {
				r.add(hash, key, value)
			} else {
				delete(r.offsets, hash)
			}
		}
		slab, offset = slab[size:], offset+uint64(size)
	}
}

func (r *recent) forget(key []byte) (hash uint64, had bool) {
	hash = maphash.Bytes(r.seed, key)
	offset, had := r.offsets[hash]
	if had {
		_, _, size := r.at(offset)
		r.live -= size
		delete(r.offsets, hash)
	}
	return hash, had
}

func (r *recent) clear(within kv.Range) {
	if kv.Agreement.Contains(within.Start) && kv.Agreement.Contains(within.End) {
		return
	}
	for _, offset := range r.offsets {
		if key, _, _ := r.at(offset); within.Contains(key) {
			r.forget(key)
		}
	}
}
