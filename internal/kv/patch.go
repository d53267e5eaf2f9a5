package kv

import (
	"bytes"
	"slices"
)

// Patch is what some writes amount to: ranges that are cleared, and then one change for each key, in order.
// Laid over a state that has had those writes already, it changes nothing.
type Patch struct {
	Cleared []Range
	Changes []Change
}

func byKey(a, b Change) int { return bytes.Compare(a.Key, b.Key) }

func search(sorted []Change, key []byte) (int, bool) {
	return slices.BinarySearchFunc(sorted, Change{Key: key}, byKey)
}

// Write adds a write, as in Disk. It keeps the values and copies the keys.
func (p *Patch) Write(changes []Change, cleared ...Range) {
	for _, within := range cleared {
		if within.Contains(within.Start) {
			p.Changes = slices.DeleteFunc(p.Changes, func(c Change) bool { return within.Contains(c.Key) })
			p.Cleared = append(p.Cleared, Range{Start: bytes.Clone(within.Start), End: bytes.Clone(within.End)})
		}
	}
	if len(p.Changes) == 0 && ascend(changes) {
		p.Changes = withOwnKeys(slices.Clone(changes))
		return
	}
	fresh := make([]Change, 0, len(changes))
	for _, change := range changes {
		if i, found := search(p.Changes, change.Key); found {
			p.Changes[i].Value = change.Value
		} else {
			fresh = append(fresh, change)
		}
	}
	if !slices.IsSortedFunc(fresh, byKey) {
		slices.SortStableFunc(fresh, byKey)
	}
	slices.Reverse(fresh) // so that each key's last change is kept
	fresh = slices.CompactFunc(fresh, func(a, b Change) bool { return byKey(a, b) == 0 })

	old := len(p.Changes)
	p.Changes = append(p.Changes, withOwnKeys(fresh)...)
	for i, change := range fresh { // merged from the back
		at, _ := search(p.Changes[:old], change.Key)
		before := len(fresh) - 1 - i
		copy(p.Changes[at+before+1:], p.Changes[at:old])
		p.Changes[at+before], old = change, at
	}
}

func ascend(changes []Change) bool {
	for i := 1; i < len(changes); i++ {
		if byKey(changes[i-1], changes[i]) >= 0 {
			return false
		}
	}
	return true
}

// withOwnKeys lays copies of the keys side by side.
func withOwnKeys(changes []Change) []Change {
	size := 0
	for i := range changes {
		size += len(changes[i].Key)
	}
	keys := make([]byte, 0, size)
	for i := range changes {
		start := len(keys)
		keys = append(keys, changes[i].Key...)
		changes[i].Key = slices.Clip(keys[start:])
	}
	return changes
}

// Find reports whether the patch decides a key's value.
func (p *Patch) Find(key []byte) (value []byte, known bool) {
	if i, found := search(p.Changes, key); found {
		return p.Changes[i].Value, true
	}
	return nil, slices.ContainsFunc(p.Cleared, func(r Range) bool { return r.Contains(key) })
}

// Clone gives a patch that later writes to this one do not change.
func (p *Patch) Clone() Patch { return Patch{slices.Clone(p.Cleared), slices.Clone(p.Changes)} }

// Over is a state with the patch laid on it. It is good until the patch's next write.
func (p *Patch) Over(below Reader) Reader { return &patched{*p, below} }

type patched struct {
	Patch
	below Reader
}

func (p *patched) Get(key []byte) []byte {
	if value, known := p.Find(key); known {
		return value
	}
	return p.below.Get(key)
}

func (p *patched) Scan(within Range, visit func(key, value []byte) bool) {
	below := p.below
	for _, gap := range p.Cleared {
		if gap.Overlaps(within) {
			below = without{below, gap}
		}
	}
	start, _ := search(p.Changes, within.Start)
	end, _ := search(p.Changes, within.End)
	ScanOver(below, within, within.each(start, end, func(i int) Change { return p.Changes[i] }), visit)
}

// each gives the changes from one index up to another, one for each call, in the order of a scan.
func (r Range) each(start, end int, at func(int) Change) func() (Change, bool) {
	return func() (Change, bool) {
		switch {
		case start >= end:
			return Change{}, false
		case r.Backward:
			end--
			return at(end), true
		}
		start++
		return at(start - 1), true
	}
}

// without scans around a gap, which may hold a whole arc.
type without struct {
	Reader
	gap Range
}

func (w without) Scan(within Range, visit func(key, value []byte) bool) {
	if !w.gap.Overlaps(within) {
		w.Reader.Scan(within, visit)
		return
	}
	sides, more := []Range{within, within}, true
	if sides[0].End, sides[1].Start = w.gap.Start, w.gap.End; within.Backward {
		slices.Reverse(sides)
	}
	for _, side := range sides {
		if more && side.Contains(side.Start) {
			w.Reader.Scan(side, func(key, value []byte) bool {
				more = visit(key, value)
				return more
			})
		}
	}
}
