package node

import (
	"cmp"
	"slices"
	"time"
)

// uninvitedFor is how long a copy goes on after its last invitation.
const uninvitedFor = 2 * time.Minute

// hasPlaceIn counts a place in a later epoch too, which the holding has yet to reach.
func (n *Node) hasPlaceIn(h *holding) bool {
	return h.cohort.Has(n.self) || n.newestAt(h.arc().Start).Has(n.self) || n.newestAt(h.arc().Centre()).Has(n.self)
}

// dropUnwantedCopies ends the unfinished copies that placement does not know of, such as those that
// a restart resumed. No voter would answer them.
func (n *Node) dropUnwantedCopies() {
	now := n.Host.Elapsed()
	for _, h := range slices.Clone(n.holdings) {
		if h.whole() || n.hasPlaceIn(h) {
			continue
		}
		h.invited = cmp.Or(h.invited, now)
		if n.planner.Leaving() || now-h.invited > uninvitedFor {
			n.drop(h, h.cohort.Cohort)
		}
	}
}
