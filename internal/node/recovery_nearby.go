package node

import (
	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/ring"
)

// nearbyArcs is how many arcs on each side of its own a peer that has lost its records may have held.
const nearbyArcs = 32

func (rc *recovery) walkArcs(next func(ring.Arc) ring.Position, done func(held bool)) {
	own := identity.Position(&rc.Card)
	var visit func(at ring.Position, step int)
	visit = func(at ring.Position, step int) {
		rc.findHeld(at, func(arc ring.Arc, held bool) {
			if !held || step == nearbyArcs || step > 0 && arc.Contains(own) {
				done(held)
			} else {
				visit(next(arc), step+1)
			}
		})
	}
	visit(own, 0)
}

func (rc *recovery) findHeld(at ring.Position, done func(arc ring.Arc, held bool)) {
	if h := rc.arcs.holdingAt(at); h != nil && h.replica != nil {
		done(h.arc(), true)
		return
	}
	answered := false
	errand := rc.courier.Locate(at, true, func(d courier.Delivery) {
		answered = true
		done(d.Cohort.Arc.Arc, true)
	})
	rc.Host.After(lookupLife, func() {
		if !answered {
			errand.Cancel()
			done(ring.Arc{}, false)
		}
	})
}

func (rc *recovery) checkNearbyArcs(done func(held bool)) {
	rc.walkArcs(func(arc ring.Arc) ring.Position { return arc.Last() + 1 }, func(held bool) {
		if !held {
			done(false)
			return
		}
		rc.walkArcs(func(arc ring.Arc) ring.Position { return arc.Start - 1 }, done)
	})
}
