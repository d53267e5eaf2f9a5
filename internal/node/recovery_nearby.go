package node

import (
	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
)

// A peer that has lost its records may have held any arc that is not too far for a seat. It looks at no fewer than nearbyArcs
// on each side, since the ring may have grown, and at no more than maxWalk, since a captured arc can split without end.
const nearbyArcs, maxWalk = 32, 1024

func (rc *recovery) walkArcs(next func(ring.Arc) ring.Position, passes func(*lineage.Cohort) bool, done func(held bool)) {
	own := identity.Position(&rc.Card)
	var visit func(at ring.Position, step int)
	visit = func(at ring.Position, step int) {
		rc.findHeld(at, func(cohort *lineage.Cohort) {
			held := cohort != nil && passes(cohort)
			if !held || step == maxWalk || step >= nearbyArcs && rc.planner.TooFar(cohort.Arc.Arc) || step > 0 && cohort.Arc.Contains(own) {
				done(held)
			} else {
				visit(next(cohort.Arc.Arc), step+1)
			}
		})
	}
	visit(own, 0)
}

// findHeld gives the cohort at a position, or nil if none of its holders answers.
func (rc *recovery) findHeld(at ring.Position, done func(*lineage.Cohort)) {
	if h := rc.arcs.holdingAt(at); h != nil && h.replica != nil {
		done(h.cohort.Cohort)
		return
	}
	answered := false
	errand := rc.courier.Locate(at, true, func(d courier.Delivery) {
		answered = true
		done(d.Cohort.Cohort)
	})
	rc.Host.After(lookupLife, func() {
		if !answered {
			errand.Cancel()
			done(nil)
		}
	})
}

// checkArcsAround says whether every arc around the peer has a holder that answers, and a cohort that passes a test.
func (rc *recovery) checkArcsAround(passes func(*lineage.Cohort) bool, done func(all bool)) {
	rc.walkArcs(func(arc ring.Arc) ring.Position { return arc.Last() + 1 }, passes, func(held bool) {
		if !held {
			done(false)
			return
		}
		rc.walkArcs(func(arc ring.Arc) ring.Position { return arc.Start - 1 }, passes, done)
	})
}
