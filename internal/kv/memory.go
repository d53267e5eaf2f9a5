package kv

import "github.com/tidwall/btree"

// Memory is ordered storage without a disk, for tests and the simulator to build on.
type Memory struct {
	tree  *btree.Map[string, []byte]
	bytes uint64
}

// NewMemory starts an empty store.
func NewMemory() *Memory { return &Memory{tree: btree.NewMap[string, []byte](16)} }

// Get implements Reader.
func (m *Memory) Get(key []byte) []byte {
	value, _ := m.tree.Get(string(key))
	return value
}

// Scan implements Reader.
func (m *Memory) Scan(within Range, visit func(key, value []byte) bool) {
	if within.Backward {
		m.tree.Descend(string(within.End), func(key string, value []byte) bool {
			return key == string(within.End) || key >= string(within.Start) && visit([]byte(key), value)
		})
		return
	}
	m.tree.Ascend(string(within.Start), func(key string, value []byte) bool {
		return key < string(within.End) && visit([]byte(key), value)
	})
}

// Write is as in Disk.
func (m *Memory) Write(changes []Change, cleared ...Range) {
	var gone []Change
	for _, within := range cleared {
		m.Scan(within, func(key, _ []byte) bool {
			gone = append(gone, Change{Key: key})
			return true
		})
	}
	for _, change := range append(gone, changes...) {
		var old []byte
		if change.Value == nil {
			old, _ = m.tree.Delete(string(change.Key))
		} else {
			old, _ = m.tree.Set(string(change.Key), change.Value)
			m.bytes += uint64(len(change.Key) + len(change.Value))
		}
		if old != nil {
			m.bytes -= uint64(len(change.Key) + len(old))
		}
	}
}

// Bytes is the size of all keys and values.
func (m *Memory) Bytes() uint64 { return m.bytes }

// Clone makes an independent copy, in constant time.
func (m *Memory) Clone() *Memory { return &Memory{tree: m.tree.Copy(), bytes: m.bytes} }

// Snapshot is as in Disk.
func (m *Memory) Snapshot() Snapshot { return m.Clone() }

// Close implements Snapshot.
func (m *Memory) Close() {}
