package node

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// directoryPrefix has the other arcs' cohorts. They are checked as they are read, and can be fetched again.
var directoryPrefix = []byte("nD")

const (
	// cohortsInMemory is how many of those are in memory too.
	cohortsInMemory = 128
	// fillBatch is how many arcs one upkeep looks up, which fills a directory of 4,096 in about two hours.
	fillBatch = 16
)

// directoryStore is a lineage.Store.
type directoryStore struct{ disk kv.Disk }

func (s directoryStore) Names() (names [][]byte) {
	s.disk.Scan(kv.Prefixed(directoryPrefix), func(key, _ []byte) bool {
		names = append(names, slices.Clone(key[len(directoryPrefix):]))
		return true
	})
	return names
}

func (s directoryStore) Get(name []byte) []byte {
	return s.disk.Get(slices.Concat(directoryPrefix, name))
}

func (s directoryStore) Put(name, value []byte) {
	s.disk.Write([]kv.Change{{Key: slices.Concat(directoryPrefix, name), Value: value}})
}

// filler goes round the ring once for each checkpoint, and looks up the arcs that the directory lacks, one at a time.
// A voter then knows most cohorts before an entry cites them.
type filler struct {
	*services
	// charter is the round's, and passed how far beyond the peer's own position that has got.
	charter *wire.Charter
	passed  ring.Position
	done    bool
	// lookups is what is left of this upkeep's.
	lookups int
	busy    bool
}

func (f *filler) resume() {
	if f.lookups = fillBatch; f.busy {
		return
	}
	if f.charter != f.Trust.Charter() {
		f.charter, f.passed, f.done = f.Trust.Charter(), 0, false
	}
	f.fill()
}

// arcAt guesses at an arc that is not known.
func (f *filler) arcAt(p ring.Position) (arc ring.Arc, known bool) {
	if arc, stored := f.directory.Stored(p); stored {
		return arc, true
	}
	if cohort := f.directory.At(p); cohort != nil {
		return cohort.Arc.Arc, true
	}
	return f.Trust.AnchorAt(p).Arc.Arc, false
}

func (f *filler) fill() {
	for own := identity.Position(&f.Card); f.lookups > 0 && !f.done; {
		at := own + f.passed
		if _, known := f.arcAt(at); !known {
			f.glance(at)
			return
		}
		f.pass(at)
	}
}

func (f *filler) pass(at ring.Position) {
	arc, _ := f.arcAt(at)
	next := f.passed + arc.Last() + 1 - at
	f.passed, f.done = next, next <= f.passed
}

func (f *filler) glance(at ring.Position) {
	f.busy, f.lookups = true, f.lookups-1
	f.courier.Glance(at, func(courier.Delivery) {
		f.busy = false
		f.pass(at)
		f.fill()
	})
}
