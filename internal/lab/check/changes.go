package check

import (
	"slices"
	"time"
)

// changeLimit is how often a key's voters may change after churn stops.
const changeLimit = 2

// changes counts how often the voters changed in a span.
func (s *succession) changes(during span) (n int) {
	for i, next := range s.cohorts[1:] {
		if during.from < next.seen && next.seen <= during.to && !slices.Equal(s.cohorts[i].voters, next.voters) {
			n++
		}
	}
	return n
}

// mostChanges is the most changes in any part of a span that lies between some causes, which are in order.
func (s *succession) mostChanges(during span, causes []time.Duration) (most int) {
	for _, at := range causes {
		if during.covers(span{at, at}) {
			most, during.from = max(most, s.changes(span{during.from, at})), at
		}
	}
	return max(most, s.changes(during))
}

// checkChanges counts the changes of each key's voters: in the whole run, and in each lull.
func (w *world) checkChanges(p *Promise, v *Verdict) {
	for _, s := range w.atlas.successions {
		v.MaxCohortChanges = max(v.MaxCohortChanges, s.changes(always))
		for i := range v.Lulls {
			lull := &v.Lulls[i]
			changes := s.mostChanges(lull.span, w.overfills[s])
			lull.MaxCohortChanges = max(lull.MaxCohortChanges, changes)
			v.MaxCohortChangesInQuiet = max(v.MaxCohortChangesInQuiet, changes)
			switch {
			case changes > changeLimit:
				p.fail("the voters of arc %v changed %d times after churn stopped at %v", s.arc, changes, lull.span.from)
			case lull.whole():
				p.pass()
			default:
				p.skip()
			}
		}
	}
}
