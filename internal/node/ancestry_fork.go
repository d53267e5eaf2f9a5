package node

import (
	"github.com/lanternfield/ringcohort/internal/blocklog"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
)

// If more than f voters forget or lie, an arc can get two histories, each with saved writes. A holder
// that meets the other one keeps its own and is halted, until the stewards choose.

func (h *holding) forked() bool { return h.replica != nil && h.replica.Forked() }

func (sv *services) haltedByForkAlone(h *holding) bool {
	return h.forked() && !h.replica.Stated() && !sv.Trust.Withdrawn(&sv.Card)
}

func (an *ancestry) stopAtFork(h *holding) {
	if h.halted() {
		return
	}
	an.Log.Error("the arc has two histories; this peer keeps its own, and stops", "arc", h.arc(), "height", h.replica.Base().Height)
	h.stopCopying()
	h.replacement = nil
	an.recovery.halt(h)
	an.Disk.AfterSync(func() {})
	an.recovery.showSuccessor(h)
}

// reviewFork ends a halt that retired keys may have caused. The stewards must have retired the holding's
// cohort, for one whose voters show its last block in their past, so that nothing of it is lost.
func (an *ancestry) reviewFork(h *holding, at ring.Position) {
	newest := an.directory.At(at)
	if newest == nil || newest.Generation != h.cohort.Generation || !an.haltedByForkAlone(h) || !lineage.Retired(an.Trust, h.cohort.Cohort) {
		return
	}
	if an.mayGiveUp(h, newest, func() { an.reviewFork(h, at) }) {
		an.leaveFork(h, newest, at)
	}
}

func (an *ancestry) leaveFork(h *holding, newest *lineage.Proved, at ring.Position) {
	an.arcs.drop(h, newest.Cohort, blocklog.Unhalt(h.cohort.Cohort))
	an.arcs.reconcile(at, an.self)
}
