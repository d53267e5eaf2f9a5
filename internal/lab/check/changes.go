package check

import "slices"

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

// checkChanges counts the changes of each key's voters: in the whole run, and in each lull.
func (w *world) checkChanges(p *Promise, v *Verdict) {
	for _, s := range w.atlas.successions {
		v.MaxCohortChanges = max(v.MaxCohortChanges, s.changes(always))
		for i := range v.Lulls {
			lull := &v.Lulls[i]
			changes := s.changes(lull.span)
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
