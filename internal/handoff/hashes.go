package handoff

import (
	"bytes"
	"maps"
	"slices"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
)

// minWritten lets an arc's first scan be of use, though writes go on meanwhile.
const minWritten = 1 << 14

// stem is the start of a key: its kind and its position. All that a hot key writes has a few stems.
type stem [10]byte

func stemOf(key []byte) (s stem) {
	copy(s[:], key)
	return s
}

func (s stem) compare(other stem) int { return bytes.Compare(s[:], other[:]) }

// Hashes is a Disk that remembers, in memory, the leaves of each arc's last scan and where it has
// been written since. The next scan then reads only the leaves that may have changed.
type Hashes struct {
	kv.Disk
	// writes counts the calls of Write, and dates everything here.
	writes  uint64
	indexes []*index
}

// index stops changing when it is replaced or dropped, and stays good for snapshots taken before.
type index struct {
	arc    ring.Arc
	ranges []kv.Range
	leaves []leaf
	asOf   uint64
	// written has the latest write to each stem after asOf.
	written map[stem]uint64
}

// NewHashes wraps the disk that all of a peer's writes reach.
func NewHashes(disk kv.Disk) *Hashes { return &Hashes{Disk: disk} }

// Write implements kv.Disk.
func (h *Hashes) Write(changes []kv.Change, cleared ...kv.Range) {
	h.writes++
	h.indexes = slices.DeleteFunc(h.indexes, func(x *index) bool {
		for _, change := range changes {
			if x.covers(change.Key) {
				x.written[stemOf(change.Key)] = h.writes
			}
		}
		// With that many stems written, few leaves would be left to reuse.
		return len(x.written) > max(minWritten, 2*len(x.leaves)) || slices.ContainsFunc(cleared, x.overlaps)
	})
	h.Disk.Write(changes, cleared...)
}

func (x *index) covers(key []byte) bool {
	i, starts := slices.BinarySearchFunc(x.ranges, key, func(r kv.Range, key []byte) int { return bytes.Compare(r.Start, key) })
	return starts || i > 0 && bytes.Compare(key, x.ranges[i-1].End) < 0
}

func (x *index) overlaps(keys kv.Range) bool {
	return slices.ContainsFunc(x.ranges, func(r kv.Range) bool {
		return bytes.Compare(r.Start, keys.End) < 0 && bytes.Compare(keys.Start, r.End) < 0
	})
}

// recall is what was remembered of an arc when a snapshot was taken.
type recall struct {
	index *index
	at    uint64
}

// recall must be called right after the snapshot is taken.
func (h *Hashes) recall(arc ring.Arc) recall {
	i := slices.IndexFunc(h.indexes, func(x *index) bool { return x.arc == arc })
	if i < 0 {
		h.indexes = slices.DeleteFunc(h.indexes, func(x *index) bool { return x.arc.Overlaps(arc) })
		i = len(h.indexes)
		h.indexes = append(h.indexes, &index{arc: arc, ranges: txn.Ranges(arc), asOf: h.writes, written: map[stem]uint64{}})
	}
	return recall{index: h.indexes[i], at: h.writes}
}

// remember keeps a snapshot's leaves, if every write since is known.
func (h *Hashes) remember(of recall, leaves []leaf) {
	for i, x := range h.indexes {
		if x.arc == of.index.arc && x.asOf <= of.at {
			written := maps.Clone(x.written)
			maps.DeleteFunc(written, func(_ stem, write uint64) bool { return write <= of.at })
			h.indexes[i] = &index{arc: x.arc, ranges: x.ranges, leaves: leaves, asOf: of.at, written: written}
		}
	}
}

// reusable hands out the remembered leaves that nothing has touched.
type reusable struct {
	leaves []leaf
	// passed is where the leaf before the first of leaves ends.
	passed  []byte
	written []stem
}

func (r recall) reusable() reusable {
	return reusable{leaves: r.index.leaves, written: slices.SortedFunc(maps.Keys(r.index.written), stem.compare)}
}

// at finds the leaf that starts at start, in a range that starts at first. Calls must be in order.
func (r *reusable) at(start, first []byte) (l leaf, ok bool) {
	for len(r.leaves) > 0 && bytes.Compare(r.leaves[0].end, start) <= 0 {
		r.passed, r.leaves = r.leaves[0].end, r.leaves[1:]
	}
	if len(r.leaves) == 0 || !bytes.Equal(start, r.passed) && !bytes.Equal(start, first) {
		return leaf{}, false
	}
	i, _ := slices.BinarySearchFunc(r.written, stemOf(start), stem.compare)
	return r.leaves[0], i == len(r.written) || r.written[i].compare(stemOf(r.leaves[0].end)) > 0
}
