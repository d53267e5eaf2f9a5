package kv

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/tidwall/btree"
)

// Memory is ordered storage without a disk, for tests and the simulator to build on.
type Memory struct {
	tree  *btree.BTreeG[item]
	bytes uint64
}

// item is small, since many stores may share its record. The key's first bytes settle most comparisons.
type item struct {
	first  uint64
	record *Change
}

func itemOf(record *Change) item { return item{firstBytes(record.Key), record} }

func firstBytes(key []byte) uint64 {
	if len(key) >= 8 {
		return binary.BigEndian.Uint64(key)
	}
	var first [8]byte
	copy(first[:], key)
	return binary.BigEndian.Uint64(first[:])
}

func precedes(a, b item) bool {
	return a.first < b.first || a.first == b.first && bytes.Compare(a.record.Key, b.record.Key) < 0
}

// probes save Get an allocation.
var probes = sync.Pool{New: func() any { return new(Change) }}

// NewMemory starts an empty store.
func NewMemory() *Memory {
	return &Memory{tree: btree.NewBTreeGOptions(precedes, btree.Options{Degree: 16, NoLocks: true})}
}

// Get implements Reader.
func (m *Memory) Get(key []byte) []byte {
	probe := probes.Get().(*Change)
	defer probes.Put(probe)
	probe.Key = key
	if found, ok := m.tree.Get(itemOf(probe)); ok {
		return found.record.Value
	}
	return nil
}

// Scan implements Reader.
func (m *Memory) Scan(within Range, visit func(key, value []byte) bool) {
	if within.Backward {
		m.tree.Descend(itemOf(&Change{Key: within.End}), func(i item) bool {
			key := slices.Clip(i.record.Key)
			return string(key) == string(within.End) || string(key) >= string(within.Start) && visit(key, i.record.Value)
		})
		return
	}
	m.tree.Ascend(itemOf(&Change{Key: within.Start}), func(i item) bool {
		return string(i.record.Key) < string(within.End) && visit(slices.Clip(i.record.Key), i.record.Value)
	})
}

// Write is as in Disk.
func (m *Memory) Write(changes []Change, cleared ...Range) {
	m.WriteWith(func(c Change) *Change { return &Change{Key: bytes.Clone(c.Key), Value: c.Value} }, changes, cleared...)
}

// WriteWith is a Write that stores what keep gives for each record, which must equal it and never change.
// Writing what it returns undoes it.
func (m *Memory) WriteWith(keep func(Change) *Change, changes []Change, cleared ...Range) (undo []Change) {
	undo = make([]Change, 0, len(changes))
	for _, within := range cleared {
		m.Scan(within, func(key, value []byte) bool {
			undo = append(undo, Change{Key: key, Value: value})
			return true
		})
	}
	for i := range undo {
		m.remove(&undo[i])
	}
	for i := range changes {
		if changes[i].Value != nil {
			undo = append(undo, m.set(keep(changes[i])))
		} else if old := m.remove(&changes[i]); old != nil {
			undo = append(undo, *old)
		}
	}
	slices.Reverse(undo)
	return undo
}

func (m *Memory) set(record *Change) (before Change) {
	m.bytes += record.size()
	old, ok := m.tree.Set(itemOf(record))
	if !ok {
		return Change{Key: record.Key}
	}
	m.bytes -= old.record.size()
	return *old.record
}

func (m *Memory) remove(named *Change) *Change {
	old, ok := m.tree.Delete(itemOf(named))
	if ok {
		m.bytes -= old.record.size()
	}
	return old.record
}

func (c *Change) size() uint64 { return uint64(len(c.Key) + len(c.Value)) }

// Bytes is the size of all keys and values.
func (m *Memory) Bytes() uint64 { return m.bytes }

// Clone makes an independent copy, in constant time.
func (m *Memory) Clone() *Memory { return &Memory{tree: m.tree.Copy(), bytes: m.bytes} }

// Snapshot is as in Disk.
func (m *Memory) Snapshot() Snapshot { return m.Clone() }

// Aside implements Snapshot.
func (m *Memory) Aside(read, done func()) {
	read()
	done()
}

// Close implements Snapshot.
func (m *Memory) Close() {}
