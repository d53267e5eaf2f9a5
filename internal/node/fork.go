package node

import (
	"github.com/lanternfield/ringcohort/internal/blocklog"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
)

// If more than f voters forget or lie, an arc can get two histories, each with saved writes. A holder
// that meets the other one keeps its own and is halted, until the stewards choose.

func (h *holding) forked() bool { return h.replica != nil && h.replica.Forked() }

func (n *Node) stopAtFork(h *holding) {
	if h.halted() {
		return
	}
	n.Log.Error("the arc has two histories; this peer keeps its own, and stops", "arc", h.arc(), "height", h.replica.Base().Height)
	h.stopCopying()
	h.replacement = nil
	n.halt(h)
	n.Disk.AfterSync(func() {})
	n.showSuccessor(h)
}

// reviewFork ends a halt that retired keys may have caused. The stewards must have retired the holding's
// cohort, for one whose voters show its last block in their past, so that nothing of it is lost.
func (n *Node) reviewFork(h *holding, at ring.Position) {
	newest := n.directory.At(at)
	if newest == nil || newest.Generation != h.cohort.Generation || !h.forked() ||
		h.replica.Stated() || n.Trust.Withdrawn(&n.Card) || !lineage.Retired(n.Trust, h.cohort.Cohort) {
		return
	}
	if n.mayGiveUp(h, newest, func() { n.reviewFork(h, at) }) {
		n.drop(h, newest.Cohort, blocklog.Unhalt(h.cohort.Cohort))
		n.reconcile(at, n.self)
	}
}
