package txn

import "github.com/lanternfield/ringcohort/internal/kv"

// Work is counted in bytes read and written, with a flat charge for each access that stands for its
// time. It depends on the state and the entries alone, so that all voters agree on it.
const (
	getWork  = 1 << 10
	setWork  = 256
	scanWork = 32 << 10
	// blockWork ends a block: no step may begin past it. It also cuts short the few steps whose
	// work the limits on a transaction leave unbounded.
	blockWork = 32 << 20
	// sweepWork ends each of a block's sweeps, which come on top.
	sweepWork = 4 << 20
)

// meter is a layer that counts the work done through it.
type meter struct {
	*kv.Layer
	work int
}

func (m *meter) Get(key []byte) []byte {
	value := m.Layer.Get(key)
	m.work += getWork + len(value)
	return value
}

func (m *meter) Set(key, value []byte) {
	m.work += setWork + len(value)
	m.Layer.Set(key, value)
}

func (m *meter) Create(key, value []byte) {
	m.work += setWork + len(value)
	m.Layer.Create(key, value)
}

func (m *meter) Scan(within kv.Range, visit func(key, value []byte) bool) {
	m.work += scanWork
	m.Layer.Scan(within, func(key, value []byte) bool {
		m.work += len(key) + len(value)
		return visit(key, value)
	})
}

// cutShort reports whether a step should stop, having done too much since the meter read start. The
// step must have changed nothing yet.
func (b *block) cutShort(start int) bool { return b.layer.work-start > blockWork }

// readCounter adds up the bytes that queries read.
type readCounter struct {
	kv.Reader
	bytes *int
}

func (c readCounter) Get(key []byte) []byte {
	value := c.Reader.Get(key)
	*c.bytes += len(value)
	return value
}

func (c readCounter) Scan(within kv.Range, visit func(key, value []byte) bool) {
	c.Reader.Scan(within, func(key, value []byte) bool {
		*c.bytes += len(key) + len(value)
		return visit(key, value)
	})
}
