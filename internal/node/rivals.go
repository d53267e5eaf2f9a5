package node

import "github.com/lanternfield/ringcohort/internal/lineage"

// Stewards who accept loss can recover one arc twice, on the two sides of a cut. When the checkpoints meet, the merged
// one names only one of the cohorts. The other's holders keep their data and leave their seats empty. That is no halt,
// and nothing of it is stored, since a later checkpoint may name their cohort after all.

func (n *Node) bypassed(h *holding) bool { return lineage.Bypassed(n.Trust, h.cohort) }

// seekRival looks for the anchor's cohort if that is ahead of a recovered holding, since only its voters can say whether
// it is of another recovery. The holding votes until they do: if they are gone, it must reach their epoch to be anchored again.
func (n *Node) seekRival(h *holding) {
	if h.cohort.Generation > 0 && !h.halted() && !h.descent.disputed && lineage.Retired(n.Trust, h.cohort.Cohort) {
		n.lookUp(h.arc().Start)
	}
}

// yieldToRivals follows a new checkpoint.
func (n *Node) yieldToRivals() {
	for _, h := range n.holdings {
		n.seekRival(h)
		switch {
		case h.replica == nil || h.halted():
		case h.lapsed():
			n.lapses.alarm.Within(0)
		case n.bypassed(h):
			n.Log.Error("the arc was recovered twice; this peer keeps its own history, and stops", "arc", h.arc(), "height", h.replica.Base().Height)
			n.reopen(h)
		}
	}
}
