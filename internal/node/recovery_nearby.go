package node

import (
	"cmp"

	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A peer that has lost its records may have held any arc that is not too far for a seat. It looks at no fewer than nearbyArcs
// on each side, since the ring may have grown, and at no more than maxWalk, since a captured arc can split without end.
const nearbyArcs, maxWalk = 32, 1024

// arcFinder gives the cohort at a position, or nil if it cannot show what it is meant to.
type arcFinder func(at ring.Position, done func(*lineage.Cohort))

func (rc *recovery) walkArcs(next func(ring.Arc) ring.Position, find arcFinder, done func(all bool)) {
	own := identity.Position(&rc.Card)
	var visit func(at ring.Position, step int)
	visit = func(at ring.Position, step int) {
		find(at, func(cohort *lineage.Cohort) {
			if cohort == nil || step == maxWalk || step >= nearbyArcs && rc.planner.TooFar(cohort.Arc.Arc) || step > 0 && cohort.Arc.Contains(own) {
				done(cohort != nil)
			} else {
				visit(next(cohort.Arc.Arc), step+1)
			}
		})
	}
	visit(own, 0)
}

// awaitErrand gives an errand lookupLife, and then an empty delivery.
func (sv *services) awaitErrand(begin func(done func(courier.Delivery)) *courier.Errand, done func(courier.Delivery)) {
	answered := false
	errand := begin(func(d courier.Delivery) {
		answered = true
		done(d)
	})
	sv.Host.After(lookupLife, func() {
		if !answered {
			errand.Cancel()
			done(courier.Delivery{})
		}
	})
}

// findHeld finds a cohort that commits a fresh entry. One holder's answer would not show that it has the last writes.
func (rc *recovery) findHeld(at ring.Position, done func(*lineage.Cohort)) {
	entry := txn.Unsigned(wire.StepHorizon, wire.Txn{ID: host.NewID(rc.Host)})
	rc.awaitErrand(func(done func(courier.Delivery)) *courier.Errand { return rc.courier.Submit(at, entry, done) }, func(d courier.Delivery) {
		if len(d.Receipt.Results) == 0 {
			d.Cohort = nil
		}
		done(cmp.Or(d.Cohort, &lineage.Proved{}).Cohort)
	})
}

// checkArcsAround says whether a cohort is found for every arc around the peer.
func (rc *recovery) checkArcsAround(find arcFinder, done func(all bool)) {
	rc.walkArcs(func(arc ring.Arc) ring.Position { return arc.Last() + 1 }, find, func(all bool) {
		if !all {
			done(false)
			return
		}
		rc.walkArcs(func(arc ring.Arc) ring.Position { return arc.Start - 1 }, find, done)
	})
}
