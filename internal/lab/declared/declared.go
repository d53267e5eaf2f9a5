// Package declared keeps a peer's account of the data that a scenario declares and nobody stores,
// so that a copy costs what it would if the data were real.
//
// The account is on the peer's own disk, so a wiped peer copies everything again, and a restarted
// one only what it had not yet got.
package declared

import (
	"encoding/binary"
	"math"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/ring"
)

// prefix begins a key for each arc whose missing bytes are known. Its figure stands for its parts
// too, unless they have their own. An arc that no key covers is missing whole.
var prefix = []byte("lab-declared")

// Account implements handoff.Declared.
type Account struct {
	Disk kv.Disk
	// RingBytes is what the whole ring declares.
	RingBytes uint64
	// AtOnePosition puts all of an arc's declared bytes in its lower half. Otherwise they are spread evenly.
	AtOnePosition bool
}

// Upper implements handoff.Declared.
func (a Account) Upper(arc ring.Arc) uint64 {
	if a.AtOnePosition {
		return 0
	}
	return a.RingBytes >> (arc.Depth + 1)
}

// Total implements handoff.Declared.
func (a Account) Total() uint64 { return a.RingBytes }

// Missing implements handoff.Declared.
func (a Account) Missing(arc ring.Arc) uint64 {
	for up := range arc.Depth + 1 {
		if bytes := a.Disk.Get(ring.ArcAt(arc.Start, arc.Depth-up).Key(prefix)); bytes != nil {
			return binary.BigEndian.Uint64(bytes) >> up
		}
	}
	return a.RingBytes >> arc.Depth
}

// Arrived implements handoff.Declared.
func (a Account) Arrived(arc ring.Arc, bytes uint64) {
	missing := a.Missing(arc)
	a.set(arc, missing-min(bytes, missing))
}

// Dropped implements handoff.Declared.
func (a Account) Dropped(arc ring.Arc) { a.set(arc, a.RingBytes>>arc.Depth) }

// set also forgets what was known of the arc's parts.
func (a Account) set(arc ring.Arc, missing uint64) {
	if a.RingBytes == 0 {
		return
	}
	parts := kv.Range{Start: arc.Key(prefix), End: ring.Arc{Start: arc.Last(), Depth: math.MaxUint8}.Key(prefix)}
	a.Disk.Write([]kv.Change{{Key: parts.Start, Value: binary.BigEndian.AppendUint64(nil, missing)}}, parts)
}
