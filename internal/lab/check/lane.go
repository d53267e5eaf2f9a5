package check

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/record"
	"github.com/lanternfield/ringcohort/internal/lab/scenario"
)

// lane is one key's placed facets, in order. The last slot is an anchor with no facet.
type lane struct {
	key   *keyHistory
	slots []slot
	// solved is whether the annealer keeps the lane right.
	solved bool
	// doubtful is in order of start, placed or not.
	doubtful []*mark
}

// slot repeats what is read most of a mark, so that a scan stays in the processor's cache.
type slot struct {
	at    instant
	delta int64
	// An anchor's answer tells the whole state after it, so it ends a stretch that is judged by itself.
	// A plain add tells nothing, and passes if its counter exists and stays above 0.
	anchor, plain bool
	*mark
}

// mark is a facet in its lane.
type mark struct {
	facet *facet
	point *point
	lane  *lane
	// An anchor has the state that follows it, and the wrongness of its stretch.
	state state
	wrongness
	// listed and stale are for the annealer.
	listed, stale bool
}

// wrongness is how wrong a stretch is, and short what its balance lacks.
type wrongness struct {
	cost  float64
	short int64
}

// busy reports whether the annealer can fail to fit the lane to others, though the history is sound.
func (l *lane) busy() bool { return len(l.slots) >= 100 }

func (l *lane) add(f *facet, p *point) {
	m := &mark{facet: f, point: p, lane: l}
	m.state.contents = contents{found: true, version: f.stamp, exact: true, value: f.token()}
	if n := len(f.results); n > 0 {
		m.state.number, m.state.value = f.results[n-1].Number, cmp.Or(f.token(), f.results[n-1].Value)
	}
	l.slots, p.slots = append(l.slots, m.slot()), append(p.slots, m.slot())
	if f.fate == doubtful {
		l.doubtful = append(l.doubtful, m)
	}
}

func (m *mark) slot() slot {
	f := m.facet
	onlyExists := !slices.ContainsFunc(f.checks, func(c *record.Check) bool { return !c.Exists })
	plain := f.possible() && f.rank() == 0 && len(f.steps) == 1 && f.does("add") && onlyExists
	return slot{delta: f.delta, anchor: f.rank() > 0 && len(f.steps) > 0, plain: plain, mark: m}
}

// arrange puts the slots in order, once their points have instants.
func (l *lane) arrange() {
	for i := range l.slots {
		l.slots[i].at = l.slots[i].point.at
	}
	l.slots = slices.DeleteFunc(l.slots, func(s slot) bool { return s.at == unplaced })
	slices.SortFunc(l.slots, func(a, b slot) int { return cmp.Or(cmp.Compare(a.at, b.at), a.point.index-b.point.index) })
	slices.SortStableFunc(l.doubtful, func(a, b *mark) int { return cmp.Compare(a.point.start, b.point.start) })
	l.slots = append(l.slots, slot{at: unplaced, anchor: true, mark: &mark{point: &point{at: unplaced}, lane: l}})
}

// find gives the place that a point has or would have, at an instant.
func (l *lane) find(p *point, at instant) int {
	i := sort.Search(len(l.slots), func(i int) bool { return l.slots[i].at >= at })
	for at != unplaced && l.slots[i].at == at && l.slots[i].point.index < p.index {
		i++
	}
	return i
}

// stretch gives the places of the anchor before this one, or -1, and of this one.
func (m *mark) stretch() (before, own int) {
	own = m.lane.find(m.point, m.point.at)
	for before = own - 1; before >= 0 && !m.lane.slots[before].anchor; {
		before--
	}
	return before, own
}

// anchorFrom ends the stretch that has a place in it.
func (l *lane) anchorFrom(i int) *mark {
	for !l.slots[i].anchor {
		i++
	}
	return l.slots[i].mark
}

// weigh runs the stretch that an anchor ends. A balance that is nearly right costs less than one far out.
func (m *mark) weigh() (w wrongness) {
	before, own := m.stretch()
	var s state
	if before >= 0 {
		s = m.lane.slots[before].state
	}
	for i := before + 1; i <= own; i++ {
		n := &m.lane.slots[i]
		if n.plain && s.found && s.number+n.delta >= 0 {
			s.number, s.version, s.exact = s.number+n.delta, s.version+1, false
			continue
		}
		if n.facet == nil {
			break
		}
		next, ok := s.applying(n.facet)
		if !ok {
			w.cost++
		}
		if !ok && m.lane.key.Kind == scenario.Counter && n.facet.fate != failedCheck {
			next.number = s.number + n.delta
			if n.anchor {
				w.short = n.state.number - next.number
			}
		}
		s = next
	}
	w.cost += math.Sqrt(float64(abs(w.short))) / 10
	return w
}

// wrong is the first facet whose answer is wrong when the lane is run from its start, or nil. It trusts
// nothing that the annealer worked out.
func (l *lane) wrong() *facet {
	var s state
	for _, n := range l.slots[:len(l.slots)-1] {
		next, ok := s.applying(n.facet)
		if at := time.Duration(n.at >> instantBits); !ok || at < n.facet.start || at > n.facet.end {
			return n.facet
		}
		s = next
	}
	return nil
}
