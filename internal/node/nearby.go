package node

import (
	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/ring"
)

// nearbyArcs is how many arcs on each side of its own a peer that has lost its records may have held.
const nearbyArcs = 32

// CheckNearbyArcs says whether every arc around the peer's position has a holder that answers.
func (n *Node) CheckNearbyArcs(done func(held bool)) {
	n.walkArcs(func(arc ring.Arc) ring.Position { return arc.Last() + 1 }, func(held bool) {
		if !held {
			done(false)
			return
		}
		n.walkArcs(func(arc ring.Arc) ring.Position { return arc.Start - 1 }, done)
	})
}

func (n *Node) walkArcs(next func(ring.Arc) ring.Position, done func(held bool)) {
	own := identity.Position(&n.Card)
	var visit func(at ring.Position, step int)
	visit = func(at ring.Position, step int) {
		n.findHeld(at, func(arc ring.Arc, held bool) {
			if !held || step == nearbyArcs || step > 0 && arc.Contains(own) {
				done(held)
			} else {
				visit(next(arc), step+1)
			}
		})
	}
	visit(own, 0)
}

func (n *Node) findHeld(at ring.Position, done func(arc ring.Arc, held bool)) {
	if h := n.holdingAt(at); h != nil && h.replica != nil {
		done(h.arc(), true)
		return
	}
	answered := false
	errand := n.courier.Locate(at, true, func(d courier.Delivery) {
		answered = true
		done(d.Cohort.Arc.Arc, true)
	})
	n.Host.After(lookupLife, func() {
		if !answered {
			errand.Cancel()
			done(ring.Arc{}, false)
		}
	})
}
