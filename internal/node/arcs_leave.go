package node

import "github.com/lanternfield/ringcohort/internal/lineage"

// Holding nothing does not show that a peer has no place: it may have lost its disk, or slept through a split.
// So it has left only once a holder of each arc around it has proved a cohort that does without it.

// departure is a leaving peer's search for places that it does not know of.
type departure struct{ searching, placeless bool }

func (as *arcs) leave() {
	as.planner.Leave()
	as.settleSoon()
}

func (as *arcs) seeking() bool {
	return as.planner.Leaving() && len(as.holdings) == 0 && !as.placeless && !as.Trust.Revoked(as.self)
}

func (as *arcs) seekPlaces() {
	if as.searching || !as.seeking() {
		return
	}
	as.searching = true
	as.recovery.checkArcsAround(func(c *lineage.Cohort) bool { return !c.Has(as.self) }, func(placeless bool) {
		as.placeless = placeless && len(as.holdings) == 0
		as.Host.After(releaseGap, func() {
			as.searching = false
			as.seekPlaces()
		})
	})
}
