package kv

import (
	"bytes"
	"cmp"
	"hash/maphash"
	"math"
	"math/bits"
	"slices"
)

// table is changes that are found by hashing, and put in order only when that is needed.
//
// A voter looks each key up in several blocks' layers and then among what is staged, and most have it nowhere. All tables
// share one hash, so that is worked out once, and a miss reads one slot. With Go's maps, this took a twelfth of a voter's time.
type table struct {
	// slots is at most half full. Each has a hash above one more than an index, or is 0.
	slots   []uint64
	changes []Change
	notes   []note
	// keys is where the next keys are copied to.
	keys []byte
	// sorted ranks the changes that were there at the last call of order.
	sorted []rank
	// touched only keeps the compiler from dropping touch's reads.
	touched int
}

// note goes with a change. created is set if the state beneath the table lacks the key.
type note struct {
	hash    uint32
	created bool
}

// rank stands for a change in a sorted list. Keys differ early, so their first bytes settle nearly
// every comparison without a look at the key itself.
type rank struct {
	first uint64
	index int
}

const leastKeysBytes, mostKeysBytes = 256, 32 << 10

// tableSeed keeps senders from choosing keys that collide. No order depends on it.
var tableSeed = maphash.MakeSeed()

func hashOf(key []byte) uint32 { return uint32(maphash.Bytes(tableSeed, key)) }

// probe gives a key's slot, which is empty if the key is not there.
func (t *table) probe(key []byte, hash uint32) *uint64 {
	for i := hash; ; i++ {
		slot := &t.slots[i&uint32(len(t.slots)-1)]
		if *slot == 0 || uint32(*slot>>32) == hash && bytes.Equal(t.changes[uint32(*slot)-1].Key, key) {
			return slot
		}
	}
}

func (t *table) find(key []byte, hash uint32) (value []byte, known bool) {
	if len(t.changes) > 0 {
		if slot := *t.probe(key, hash); slot != 0 {
			return t.changes[uint32(slot)-1].Value, true
		}
	}
	return nil, false
}

// reserve makes room for so many changes in all.
func (t *table) reserve(count int) {
	if 2*count <= len(t.slots) {
		return
	}
	t.changes, t.notes = slices.Grow(t.changes, count-len(t.changes)), slices.Grow(t.notes, count-len(t.notes))
	t.slots = make([]uint64, max(2<<bits.Len(uint(count-1)), 16))
	for i, n := range t.notes {
		*t.probe(t.changes[i].Key, n.hash) = uint64(n.hash)<<32 | uint64(i+1)
	}
}

// set copies a new key, and gives how many more bytes of keys and values the table has.
func (t *table) set(key []byte, n note, value []byte) (growth int) {
	t.reserve(len(t.changes) + 1)
	slot := t.probe(key, n.hash)
	if *slot != 0 {
		change := &t.changes[uint32(*slot)-1]
		growth, change.Value = len(value)-len(change.Value), value
		return growth
	}
	if len(key) > cap(t.keys)-len(t.keys) {
		t.keys = make([]byte, 0, max(min(2*cap(t.keys), mostKeysBytes), leastKeysBytes, len(key)))
	}
	t.keys = append(t.keys, key...)
	t.changes, t.notes = append(t.changes, Change{slices.Clip(t.keys[len(t.keys)-len(key):]), value}), append(t.notes, n)
	*slot = uint64(n.hash)<<32 | uint64(len(t.changes))
	return len(key) + len(value)
}

// touch reads what set will need, so that the processor waits for many cache misses at once.
func (t *table) touch(notes []note) {
	for _, n := range notes {
		if slot := t.slots[n.hash&uint32(len(t.slots)-1)]; uint32(slot>>32) == n.hash && slot != 0 {
			t.touched += len(t.changes[uint32(slot)-1].Key)
		}
	}
}

func (t *table) absorb(other *table) (growth int) {
	const ahead = 32
	for i, change := range other.changes {
		if i%ahead == 0 && len(t.changes) > 0 {
			t.touch(other.notes[i:min(i+ahead, len(other.notes))])
		}
		growth += t.set(change.Key, other.notes[i], change.Value)
	}
	return growth
}

func (t *table) compare(a, b rank) int {
	if a.first != b.first {
		return cmp.Compare(a.first, b.first)
	}
	return bytes.Compare(t.changes[a.index].Key, t.changes[b.index].Key)
}

// sort orders the indexes of keys that agree on so many bytes. It sorts plain numbers, each with a key's next
// bits above its index, and then those that tie. A hot key's request ids agree on 26 bytes.
func (t *table) sort(indexes []uint64, agreed int) {
	const few = 4
	indexBits := bits.Len(uint(len(t.changes)))
	mask := uint64(1)<<indexBits - 1
	key := func(index uint64) []byte { return t.changes[index&mask].Key }
	first, common := key(indexes[0]), math.MaxInt
	for i := 1; i < len(indexes) && common > agreed; i++ {
		other := key(indexes[i])
		if common = min(common, len(first), len(other)); common > agreed && string(first[agreed:common]) != string(other[agreed:common]) {
			for common = agreed; first[common] == other[common]; {
				common++
			}
		}
	}
	if len(indexes) <= few || common < agreed {
		slices.SortFunc(indexes, func(a, b uint64) int { return bytes.Compare(key(a), key(b)) })
		return
	}
	for i, index := range indexes {
		k := key(index)
		indexes[i] = firstBytes(k[min(common, len(k)):])&^mask | index&mask
	}
	slices.Sort(indexes)
	for len(indexes) > 1 {
		ties := 1
		for ties < len(indexes) && indexes[ties]^indexes[0] <= mask {
			ties++
		}
		if ties > 1 {
			t.sort(indexes[:ties], common+(64-indexBits)/8)
		}
		indexes = indexes[ties:]
	}
}

// order sorts the new changes, and merges them with the rest from the back.
func (t *table) order() []rank {
	old := len(t.sorted)
	if old == len(t.changes) {
		return t.sorted
	}
	fresh, mask := make([]uint64, len(t.changes)-old), uint64(1)<<bits.Len(uint(len(t.changes)))-1
	for i := range fresh {
		fresh[i] = uint64(old + i)
	}
	t.sort(fresh, 0)
	t.sorted = slices.Grow(t.sorted, cap(t.changes)-old)[:len(t.changes)]
	for i, index := range slices.Backward(fresh) {
		r := rank{firstBytes(t.changes[index&mask].Key), int(index & mask)}
		near := 1 // its place is most likely close to the last one's
		for near < old && t.compare(t.sorted[old-near], r) > 0 {
			near *= 2
		}
		from := max(old-near, 0)
		at, _ := slices.BinarySearchFunc(t.sorted[from:old-min(near/2, old)], r, t.compare)
		at += from
		copy(t.sorted[at+i+1:], t.sorted[at:old])
		t.sorted[at+i], old = r, at
	}
	return t.sorted
}

// from gives the changes of a range, one for each call.
func (t *table) from(within Range) func() (Change, bool) {
	ranks := t.order()
	byKey := func(r rank, key []byte) int { return bytes.Compare(t.changes[r.index].Key, key) }
	start, _ := slices.BinarySearchFunc(ranks, within.Start, byKey)
	end, _ := slices.BinarySearchFunc(ranks, within.End, byKey)
	return within.each(start, end, func(i int) Change { return t.changes[ranks[i].index] })
}

// inOrder leaves out the keys that came and went. A store goes through the keys several times, so they are laid out in that order too.
func (t *table) inOrder() []Change {
	changes := make([]Change, 0, len(t.changes))
	for _, r := range t.order() {
		if change := t.changes[r.index]; change.Value != nil || !t.notes[r.index].created {
			changes = append(changes, change)
		}
	}
	return withOwnKeys(changes)
}
