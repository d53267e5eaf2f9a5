package node

import (
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/replica"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// replacement is a holding's wait for a verified copy to take the place of its own. It is the
// copier's handoff.Holder.
type replacement struct {
	arcs    *arcs
	holding *holding
	// cohort is the holding's own, or a later one.
	cohort *lineage.Proved
	// paused is the replica's state, while it is closed.
	paused wire.Base
	// rotten means that the data is known to be wrong, so that the replica stays closed.
	rotten bool
}

// whole reports whether the holding's data is one state of its arc.
func (h *holding) whole() bool { return h.replica != nil || h.replacement != nil }

// goal is the cohort that the holding is in, or is on its way to.
func (h *holding) goal() *lineage.Proved {
	if h.replacement != nil {
		return h.replacement.cohort
	}
	return h.cohort
}

// stranded mends a holding that lags by more than blocks can mend. Its replica runs on until
// there is something better, and what it promised as a voter still stands afterwards.
func (as *arcs) stranded(h *holding) {
	if h.copy == nil && h.descent.retry == nil && as.ancestry.mayGiveUp(h, h.cohort, func() { as.stranded(h) }) {
		as.replace(h, h.cohort)
	}
}

// rotten mends a holding whose data differs from the voters'.
func (as *arcs) rotten(h *holding) {
	if h.copy == nil {
		as.replace(h, h.cohort)
	}
	h.replacement.rotten = true
	h.replacement.closeReplica()
}

// replace starts to replace a holding's whole copy, or aims the replacement at a later cohort.
func (as *arcs) replace(h *holding, cohort *lineage.Proved) {
	as.Log.Info("copying", "arc", cohort.Arc.Arc, "epoch", cohort.Epoch)
	h.stopCopying()
	if h.replacement == nil {
		h.replacement = &replacement{arcs: as, holding: h}
	}
	h.replacement.cohort = cohort
	as.locator.notePath(cohort)
	h.replacement.Resume()
	h.stopCopying() // a replica that faults as it opens starts one too
	h.copy = as.copier.Replace(cohort.Cohort, h.replacement, func(base wire.Base) { as.copied(h, base) }).OrInherit(cohort)
	h.watched = wire.Key{}
	as.settleSoon()
}

func (r *replacement) base() wire.Base {
	if replica := r.holding.replica; replica != nil {
		return replica.Base()
	}
	return r.paused
}

func (r *replacement) Height() uint64 {
	if r.cohort.Generation != r.holding.cohort.Generation {
		return 0 // the stewards may have accepted a loss
	}
	return r.base().Height
}

func (r *replacement) Pause(vouched wire.Base) bool {
	h := r.holding
	if !r.rotten && r.cohort == h.cohort && vouched.Height <= r.Height() {
		h.copy, h.replacement = nil, nil
		return false
	}
	r.closeReplica()
	return true
}

func (r *replacement) closeReplica() {
	if h := r.holding; h.replica != nil {
		r.paused = h.replica.Base()
		h.stopReplica()
		r.arcs.settleSoon()
	}
}

func (r *replacement) Resume() {
	if h := r.holding; h.replica == nil && !r.rotten {
		r.arcs.open(h)
	}
}

func (r *replacement) GiveUp() (changes []kv.Change, cleared []kv.Range) {
	as, h := r.arcs, r.holding
	if r.cohort == h.cohort {
		h.replacement = nil
		return []kv.Change{save(recordOf(wire.DutyCopy, h.cohort))}, nil
	}
	changes, cleared = as.supersede(r.cohort, []*holding{h})
	if old := h.arc(); old != r.cohort.Arc.Arc {
		as.overlay.Unwatch(old)
	}
	if h.outdated != nil {
		h.outdated.Close()
	}
	h.stopAsking()
	*h = holding{cohort: r.cohort, copy: h.copy}
	as.settleSoon()
	return changes, cleared
}

// open runs a holding's replica from what is on the disk.
func (as *arcs) open(h *holding) {
	defer as.contain()
	as.locator.noteSeat(h.cohort.Cohort)
	h.replica = replica.Open(as.env, h.cohort)
	as.recovery.haltReplaced()
	as.settleSoon()
}

func (as *arcs) reopen(h *holding) {
	h.stopReplica()
	as.open(h)
}
