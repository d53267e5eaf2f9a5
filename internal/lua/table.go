package lua

import (
	"math"
	"math/bits"
	"slices"
)

// Table places its keys where Lua 5.1 would, since that decides the order of next, and the length of a list with holes.
// Whole numbers from 1 lie in an array while it is over half full. Other keys lie in nodes, chained from their hash's home.
type Table struct {
	array []Value
	// nodes has a power of two of them, or none. Those from free on have been used.
	nodes  []node
	free   int
	meta   *Table
	serial uint32
	// library, if set, has all the fields. Such a table is shared between runs, and never changes.
	library map[string]Value
}

// node keeps its key when its value becomes nil.
type node struct {
	key, value Value
	next       *node
	index      int
}

// lacking is a field that Redis's library has, and this one does not.
type lacking struct{}

// Library makes a table that scripts can only index. One that asks for a lacking field is refused.
func Library(fields map[string]Value, lacks ...string) *Table {
	for _, name := range lacks {
		fields[name] = lacking{}
	}
	return &Table{library: fields}
}

// NewTable makes an empty one.
func (m *Machine) NewTable() *Table { return &Table{serial: m.newObject()} }

// Get reads a field, with no metamethod.
func (m *Machine) Get(t *Table, key Value) Value {
	if name, is := key.(string); is && t.library != nil {
		m.scan(name)
		if t.library[name] == (lacking{}) {
			m.Refuse(name)
		}
		return t.library[name]
	}
	if place := m.find(t, key); place != nil {
		return *place
	}
	return nil
}

// Set writes a field, with no metamethod.
func (m *Machine) Set(t *Table, key, value Value) { *m.place(t, key) = value }

func (m *Machine) item(t *Table, i int) Value           { return m.Get(t, float64(i)) }
func (m *Machine) setItem(t *Table, i int, value Value) { m.Set(t, float64(i), value) }

const arrayBits = 26

// arrayIndex is 0 for a key that no array could hold.
func arrayIndex(key Value) int {
	if n, is := key.(float64); is && n >= 1 && n <= 1<<arrayBits && n == math.Trunc(n) {
		return int(n)
	}
	return 0
}

func (m *Machine) find(t *Table, key Value) *Value {
	m.step(1)
	if i := arrayIndex(key); i > 0 && i <= len(t.array) {
		return &t.array[i-1]
	}
	if n := m.nodeOf(t, key); n != nil {
		return &n.value
	}
	return nil
}

func (m *Machine) nodeOf(t *Table, key Value) *node {
	n := m.home(t, key)
	for n != nil && !m.rawEqual(n.key, key) {
		n = n.next
	}
	return n
}

// home is where a key's chain begins, or nil. Redis hashes tables and functions by address, so any home is right for them.
func (m *Machine) home(t *Table, key Value) *node {
	if len(t.nodes) == 0 || key == nil {
		return nil
	}
	var hash uint32
	mask := uint32(len(t.nodes) - 1)
	switch k := key.(type) {
	case string:
		m.scan(k)
		hash = uint32(len(k))
		for i := len(k) - 1; i >= 0; i-- {
			hash ^= hash<<5 + hash>>2 + uint32(k[i])
		}
	case float64:
		if raw := math.Float64bits(k); k != 0 {
			hash = (uint32(raw) + uint32(raw>>32)) % (mask | 1)
		}
	case bool:
		if k {
			hash = 1
		}
	case *Table:
		hash = k.serial % (mask | 1)
	case *Function:
		hash = k.serial % (mask | 1)
	}
	return &t.nodes[hash&mask]
}

func (m *Machine) refuseLibrary(t *Table) {
	if t.library != nil {
		m.Refuse("changing or inspecting a library")
	}
}

// place finds or makes room for a key's value.
func (m *Machine) place(t *Table, key Value) *Value {
	if place := m.find(t, key); place != nil {
		return place
	}
	m.refuseLibrary(t)
	if number, _ := key.(float64); key == nil || math.IsNaN(number) {
		m.Stopf("table index is nil or NaN")
	}
	n := m.home(t, key)
	if n == nil || n.value != nil {
		spare := t.spareNode()
		if spare == nil {
			m.rehash(t, key)
			return m.place(t, key)
		}
		if before := m.home(t, n.key); before == n {
			spare.next, n.next = n.next, spare
			n = spare
		} else { // a guest from another chain gives way
			for ; before.next != n; before = before.next {
				m.step(1)
			}
			before.next, spare.key, spare.value, spare.next = spare, n.key, n.value, n.next
			n.value, n.next = nil, nil
		}
	}
	n.key = key
	return &n.value
}

func (t *Table) spareNode() *node {
	for t.free > 0 {
		if t.free--; t.nodes[t.free].key == nil {
			return &t.nodes[t.free]
		}
	}
	return nil
}

// rehash sizes a full table for its keys and one more.
func (m *Machine) rehash(t *Table, extra Value) {
	var byBits [arrayBits + 1]int
	keys := 0
	count := func(index int) {
		if keys++; index > 0 {
			byBits[bits.Len(uint(index-1))]++
		}
	}
	count(arrayIndex(extra))
	for i, value := range t.array {
		if value != nil {
			count(i + 1)
		}
	}
	for _, n := range t.nodes {
		if n.value != nil {
			count(arrayIndex(n.key))
		}
	}
	size, inArray, below := 0, 0, 0
	for power, some := range byBits {
		if below += some; some > 0 && below > 1<<power/2 {
			size, inArray = 1<<power, below
		}
	}
	m.resize(t, size, keys-inArray)
}

func (m *Machine) resize(t *Table, items, nodes int) {
	if nodes > 0 {
		nodes = 1 << bits.Len(uint(nodes-1))
	}
	old := *t
	m.step(len(old.array)/4 + len(old.nodes))
	if items != len(old.array) {
		m.Spend(items * valueBytes)
		t.array = make([]Value, items)
		copy(t.array, old.array)
	}
	m.Spend(nodes * 2 * valueBytes)
	t.nodes, t.free = make([]node, nodes), nodes
	for i := range t.nodes {
		t.nodes[i].index = i
	}
	for i := items; i < len(old.array); i++ {
		if old.array[i] != nil {
			m.setItem(t, i+1, old.array[i])
		}
	}
	for _, n := range slices.Backward(old.nodes) {
		if n.value != nil {
			m.Set(t, n.key, n.value)
		}
	}
}

// length finds, by halving, an item that has nil after it.
func (m *Machine) length(t *Table) int {
	present, absent := 0, len(t.array)
	if absent == 0 || t.array[absent-1] != nil {
		for present, absent = absent, absent+1; m.item(t, absent) != nil; present, absent = absent, 2*absent {
			if absent > math.MaxInt32/2 {
				m.Refuse("the length of so sparse a table")
			}
		}
	}
	for absent-present > 1 {
		if middle := present + (absent-present)/2; middle <= len(t.array) && t.array[middle-1] != nil || middle > len(t.array) && m.item(t, middle) != nil {
			present = middle
		} else {
			absent = middle
		}
	}
	return present
}

// next gives the key and value that follow a key, or only nil.
func (m *Machine) next(t *Table, key Value) []Value {
	m.refuseLibrary(t)
	i := arrayIndex(key)
	if key != nil && (i == 0 || i > len(t.array)) {
		n := m.nodeOf(t, key)
		if n == nil {
			m.Stopf("invalid key to 'next'")
		}
		i = len(t.array) + n.index + 1
	}
	for ; i < len(t.array); i++ {
		if m.step(1); t.array[i] != nil {
			return []Value{float64(i + 1), t.array[i]}
		}
	}
	for _, n := range t.nodes[i-len(t.array):] {
		if m.step(1); n.value != nil {
			return []Value{n.key, n.value}
		}
	}
	return []Value{nil}
}
