package node

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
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

// filler goes round the ring and looks up the arcs that the directory lacks, one at a time. A voter then knows most
// cohorts before an entry cites them, and can name any arc's holders to a client.
type filler struct {
	// passed is how far beyond the peer's own position it has got.
	passed ring.Position
	errand *courier.Errand
	// asked has a position in each of some arcs that clients have asked the way to.
	asked []ring.Position
}

// noteAsked has an arc looked up again, since its coordinator and holders change.
func (f *filler) noteAsked(sv *services, p ring.Position) {
	if arc, stored := sv.directory.Stored(p); stored && len(f.asked) < fillBatch && !slices.ContainsFunc(f.asked, arc.Contains) {
		f.asked = append(f.asked, p)
	}
}

// resume gives up a lookup that has taken a whole upkeep, so that an arc which is out holds up no other.
func (f *filler) resume(sv *services) {
	if f.errand != nil {
		f.errand.Cancel()
		f.pass(sv, lineage.AnchorAt(sv.Trust, f.position(sv)).Arc.Arc)
	}
	f.fill(sv, fillBatch)
}

func (f *filler) position(sv *services) ring.Position { return identity.Position(&sv.Card) + f.passed }

// pass moves beyond an arc, and reports false if that completes a round.
func (f *filler) pass(sv *services, arc ring.Arc) bool {
	before := f.passed
	f.passed += arc.Last() + 1 - f.position(sv)
	return f.passed > before
}

func (f *filler) fill(sv *services, lookups int) {
	for f.errand = nil; lookups > 0; {
		at := f.position(sv)
		arc, known := sv.directory.Stored(at)
		if !known {
			cohort := sv.directory.At(at)
			if cohort == nil {
				f.errand = sv.courier.Locate(at, false, func(courier.Delivery) { f.fill(sv, lookups-1) })
				return
			}
			arc = cohort.Arc.Arc
		}
		if !f.pass(sv, arc) {
			f.refresh(sv, lookups)
			return
		}
	}
}

func (f *filler) refresh(sv *services, lookups int) {
	if f.errand = nil; lookups > 0 && len(f.asked) > 0 {
		f.errand = sv.courier.Locate(f.asked[0], true, func(courier.Delivery) { f.refresh(sv, lookups-1) })
		f.asked = f.asked[1:]
	}
}
