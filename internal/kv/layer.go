package kv

import "slices"

// Layer is changes held in memory on top of another Reader: a block that is not yet committed,
// or a transaction that may yet fail.
type Layer struct {
	below Reader
	own   table
}

// NewLayer starts an empty layer.
func NewLayer(below Reader) *Layer { return &Layer{below: below} }

// Rebase puts the layer on another reader that shows the same state as the present one.
func (l *Layer) Rebase(below Reader) { l.below = below }

// Expect makes room for so many changes, which saves moving them as the layer grows.
func (l *Layer) Expect(count int) { l.own.reserve(count) }

// Set keeps value, which the caller must not change afterwards.
func (l *Layer) Set(key, value []byte) { l.own.set(key, note{hash: hashOf(key)}, value) }

// Create is Set for a key that must be absent. If it is deleted while it is still staged, the disk never hears of it.
func (l *Layer) Create(key, value []byte) { l.own.set(key, note{hashOf(key), true}, value) }

// Delete hides a key.
func (l *Layer) Delete(key []byte) { l.Set(key, nil) }

// Absorb takes over the changes of a layer that lies on this one.
func (l *Layer) Absorb(above *Layer) { l.own.absorb(&above.own) }

// Changed reports whether this layer itself sets or deletes a key.
func (l *Layer) Changed(key []byte) bool {
	_, known := l.own.find(key, hashOf(key))
	return known
}

// Len is how many keys this layer itself sets or deletes.
func (l *Layer) Len() int { return len(l.own.changes) }

// Growth is how many more bytes of keys and values there are with this layer than without it.
func (l *Layer) Growth() (bytes int) {
	for _, change := range l.own.changes {
		if change.Value != nil {
			bytes += len(change.Key) + len(change.Value)
		}
		if old := l.below.Get(change.Key); old != nil {
			bytes -= len(change.Key) + len(old)
		}
	}
	return bytes
}

// Changes lists the layer's own changes, in no order.
func (l *Layer) Changes() []Change { return append(make([]Change, 0, l.Len()+4), l.own.changes...) }

// Get implements Reader.
func (l *Layer) Get(key []byte) []byte { return l.get(key, hashOf(key)) }

func (l *Layer) get(key []byte, hash uint32) []byte {
	if value, known := l.own.find(key, hash); known {
		return value
	}
	switch below := l.below.(type) {
	case *Layer:
		return below.get(key, hash)
	case *Lazy:
		return below.get(key, hash)
	}
	return l.below.Get(key)
}

// KeysIn lists, in order, the keys of a range that this layer itself sets or deletes, with their values.
func (l *Layer) KeysIn(within Range) (changes []Change) {
	for _, change := range l.own.changes {
		if within.Contains(change.Key) {
			changes = append(changes, change)
		}
	}
	slices.SortFunc(changes, byKey)
	return changes
}

// Scan implements Reader.
func (l *Layer) Scan(within Range, visit func(key, value []byte) bool) {
	own := l.KeysIn(within)
	ScanOver(l.below, within, within.each(0, len(own), func(i int) Change { return own[i] }), visit)
}

// ScanOver scans below as some changes would leave it. next gives those in the range, in order.
func ScanOver(below Reader, within Range, next func() (Change, bool), visit func(key, value []byte) bool) {
	own, left := next()
	more := true
	visitOwn := func() {
		if own.Value != nil {
			more = visit(own.Key, own.Value)
		}
		own, left = next()
	}
	below.Scan(within, func(key, value []byte) bool {
		for more && left && within.precedes(own.Key, key) {
			visitOwn()
		}
		switch {
		case !more:
		case left && string(own.Key) == string(key):
			visitOwn()
		default:
			more = visit(key, value)
		}
		return more
	})
	for more && left {
		visitOwn()
	}
}
