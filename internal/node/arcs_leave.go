package node

import (
	"fmt"

	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Holding nothing does not show that a peer has no place: it may have lost its disk, or slept through a split.
// So it has left only once each arc around it has committed a fresh entry, in a cohort that does without it. One holder's word may be outdated.

// departure is a leaving peer's search for places that it does not know of.
type departure struct {
	searching, placeless bool
	// unheard is the arc that the last search waited for in vain, if any.
	unheard *ring.Arc
}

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
	as.recovery.checkArcsAround(as.findWithoutSelf, func(placeless bool) {
		as.placeless = placeless && len(as.holdings) == 0
		as.Host.After(releaseGap, func() {
			as.searching = false
			as.seekPlaces()
		})
	})
}

func (as *arcs) findWithoutSelf(at ring.Position, done func(*lineage.Cohort)) {
	entry := txn.Unsigned(wire.StepHorizon, wire.Txn{ID: host.NewID(as.Host)})
	as.awaitErrand(func(done func(courier.Delivery)) *courier.Errand { return as.courier.Submit(at, entry, done) }, func(d courier.Delivery) {
		if as.unheard != nil && as.unheard.Contains(at) {
			as.unheard = nil
		}
		switch {
		case len(d.Receipt.Results) == 0:
			as.unheard = new(as.Trust.AnchorAt(at).Arc.Arc)
			if known := as.locator.newestAt(at); known != nil {
				as.unheard = &known.Arc.Arc
			}
			done(nil)
		case d.Cohort.Has(as.self):
			done(nil)
		default:
			done(d.Cohort.Cohort)
		}
	})
}

func (as *arcs) leaveWarnings() []string {
	if !as.seeking() || as.unheard == nil {
		return nil
	}
	for _, record := range as.storage.allLeftovers() {
		if record.Duty == wire.DutyRelease {
			return []string{fmt.Sprintf("this peer may have the last copy of arc %s, whose new voters have not shown that they have it. "+
				"Keep it running, and check the network", record.Arc.Arc)}
		}
	}
	return []string{fmt.Sprintf("this peer holds nothing, but arc %s has not shown that it does without it. Check the network. "+
		"If this peer has never lost its data, it is safe to stop", *as.unheard)}
}
