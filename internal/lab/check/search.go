package check

import (
	"cmp"
	"hash/maphash"
	"slices"
	"sync"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/lanternfield/ringcohort/internal/lab/scenario"
)

// A search may visit this many states, and some more for each facet.
const (
	searchSteps        = 2_000_000
	searchStepsPerItem = 500
	maxExtraSteps      = 10_000_000
)

// chainPerStack is how deep one goroutine goes. A million facets would overflow its stack.
const chainPerStack = 20_000

// search is a depth-first search for a linearization, for the histories that are too hot for
// porcupine. It is exhaustive, apart from choices that cannot matter:
//
//   - Facets with known versions form a chain, and go in that order.
//   - A facet that changes nothing goes as soon as its answer is right.
//   - Of loose facets with the same effect, the one that ends first goes first.
type search struct {
	chain []*facet
	// chainEnds has the earliest end in each tail of the chain.
	chainEnds []time.Duration
	// loose must be placed, and optional may be.
	loose, optional *link

	// placed is a hash of which loose and optional facets are in the order.
	placed  uint64
	refuted map[uint64]bool
	steps   int
	// stuck is the facet that was due at the latest time that any order reached.
	stuck *facet
}

// link is an element of a circular list in order of start, whose head has no facet. One that is
// taken out remembers its place.
type link struct {
	*facet
	prev, next *link
}

func newList(facets []*facet, keep func(*facet) bool) *link {
	head := &link{}
	head.prev, head.next = head, head
	for _, f := range facets {
		if f.rank() == 0 && keep(f) {
			l := &link{facet: f, prev: head.prev, next: head}
			l.prev.next, head.prev = l, l
		}
	}
	return head
}

func searchByVersion(facets []*facet) (result porcupine.CheckResult, stuck *facet) {
	facets = slices.SortedStableFunc(slices.Values(facets), func(a, b *facet) int { return cmp.Compare(a.start, b.start) })
	s := &search{
		chain:    ranked(facets),
		loose:    newList(facets, func(f *facet) bool { return f.fate != doubtful }),
		optional: newList(facets, func(f *facet) bool { return f.fate == doubtful }),
		refuted:  map[uint64]bool{}, steps: searchSteps + min(searchStepsPerItem*len(facets), maxExtraSteps) + len(facets),
	}
	s.chainEnds = append(make([]time.Duration, len(s.chain)), never)
	for i, f := range slices.Backward(s.chain) {
		s.chainEnds[i] = min(f.end, s.chainEnds[i+1])
	}
	switch {
	case s.onward(0, state{}):
		return porcupine.Ok, nil
	case s.steps < 0:
		return porcupine.Unknown, s.stuck
	}
	return porcupine.Illegal, s.stuck
}

// onward reports whether the order can be completed, with the chain just placed up to at.
func (s *search) onward(at int, now state) (found bool) {
	if at%chainPerStack != chainPerStack-1 {
		return s.from(at, now)
	}
	var group sync.WaitGroup
	group.Go(func() { found = s.from(at, now) })
	group.Wait()
	return found
}

func (s *search) from(at int, now state) bool {
	if at == len(s.chain) && s.loose.next == s.loose {
		return true
	}
	id := maphash.Comparable(hashSeed, struct {
		at     int
		placed uint64
		contents
	}{at, s.placed, now.contents})
	if s.steps--; s.steps < 0 || s.refuted[id] {
		return false
	}
	found := s.branch(at, now)
	if !found {
		s.refuted[id] = true
	}
	return found
}

func (s *search) branch(at int, now state) bool {
	open, horizon := s.open(at)
	for _, l := range open {
		if l.changes && l.fate != failedCheck {
			continue
		}
		if next, ok := now.after(l.facet); ok {
			return s.through(l, at, next)
		}
	}
	changes := slices.DeleteFunc(open, func(l *link) bool { return !l.possible() })
	slices.SortStableFunc(changes, func(a, b *link) int { return cmp.Compare(a.end, b.end) })
	var next state
	fits := at < len(s.chain) && s.chain[at].start <= horizon
	if fits {
		next, fits = now.after(s.chain[at])
	}
	if fits && next.contents == now.contents {
		return s.onward(at+1, next)
	}
	// A fit that leaves out changes that were answered sooner is likely a coincidence.
	hasty := len(changes) > 0 && changes[0].end < s.chainEnds[at]
	if fits && !hasty && s.onward(at+1, next) {
		return true
	}
	for _, l := range s.moves(at, now, changes, horizon) {
		if s.steps < 0 {
			return false
		}
		next, ok := now.after(l.facet)
		if ok && (l.fate != doubtful || next.contents != now.contents) && s.through(l, at, next) {
			return true
		}
	}
	return fits && s.onward(at+1, next)
}

func (s *search) through(l *link, at int, next state) bool {
	mark := maphash.Comparable(hashSeed, l.index)
	l.prev.next, l.next.prev, s.placed = l.next, l.prev, s.placed^mark
	found := s.from(at, next)
	l.prev.next, l.next.prev, s.placed = l, l, s.placed^mark
	return found
}

// open gives the loose facets that may go next, and the horizon: the earliest end of all that are
// left, after which none that goes next may start.
func (s *search) open(at int) (open []*link, horizon time.Duration) {
	var due *facet
	if horizon = s.chainEnds[at]; at < len(s.chain) {
		due = s.chain[at]
	}
	for l := s.loose.next; l != s.loose && l.start <= horizon; l = l.next {
		if open = append(open, l); l.end <= horizon {
			due, horizon = l.facet, l.end
		}
	}
	if s.stuck == nil || due.end > s.stuck.end {
		s.stuck = due
	}
	return open, horizon
}

// effect is the same for loose facets that can stand in for each other.
type effect struct {
	kind       string
	amount     int64
	item       uint64
	version    uint64
	checks     int
	particular *facet
}

func effectOf(f *facet) effect {
	step := f.steps[len(f.steps)-1]
	e := effect{kind: step.Kind, amount: f.delta, item: step.Item, checks: len(f.checks)}
	if len(f.checks) > 0 {
		e.version = f.checks[0].Version
	}
	// Doubtful tokens are alike, since nobody saw them.
	if f.fate != doubtful && (len(f.steps) > 1 || step.Value != 0) || len(f.checks) > 1 || step.Floor != (f.delta < 0) {
		e.particular = f
	}
	return e
}

// moves are the changes worth trying.
func (s *search) moves(at int, now state, moves []*link, horizon time.Duration) []*link {
	for l := s.optional.next; l != s.optional && l.start <= horizon; l = l.next {
		moves = append(moves, l)
	}
	s.steps -= len(moves) / 64 // a wide choice costs more
	if at < len(s.chain) && s.chain[at].key.Kind == scenario.Counter {
		next := s.chain[at]
		gap := next.results[len(next.results)-1].Number - next.delta - now.number
		if versionLeft := 2*(now.version+1) < next.rank(); !versionLeft || !s.mayClose(at, gap) {
			return nil
		}
	}
	tried := map[effect]bool{}
	return slices.DeleteFunc(moves, func(l *link) bool {
		e := effectOf(l.facet)
		repeated := tried[e]
		tried[e] = true
		return repeated
	})
}

// mayClose reports whether the adds that can precede the chain's next facet may come to a gap.
func (s *search) mayClose(at int, gap int64) bool {
	next := s.chain[at]
	var sum bounds
	for _, list := range []*link{s.loose, s.optional} {
		for l := list.next; l != list && l.start <= s.chainEnds[at]; l = l.next {
			if l.possible() {
				sum.add(l.delta, l.end < next.start)
			}
		}
	}
	return sum.has(gap)
}
