package node

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/ring"
)

const (
	// uninvitedFor is how long a copy goes on after its last invitation.
	uninvitedFor = 2 * time.Minute
	// newsTime is long enough for an arc that is back to finish a handoff, and for its holders to hear of it.
	newsTime = 2 * upkeepGap
)

func (n *Node) noteOutage(h *holding) {
	out := h.replica.Out()
	if out || h.out {
		h.unsureUntil = n.Host.Elapsed() + newsTime
	}
	h.out = out
}

// mayBeSeated reports whether a learner may have got a place without hearing of it, or be about to. It then keeps
// the arc, since a new cohort may have too few other holders to vouch for a copy.
func (n *Node) mayBeSeated(h *holding) bool {
	over := func(at ring.Position) bool { return n.newestAt(at).Outranks(h.cohort.Cohort) }
	if h.replica == nil || over(h.arc().Start) && over(h.arc().Centre()) {
		return false
	}
	n.noteOutage(h)
	return n.Host.Elapsed() < h.unsureUntil || n.drowsy()
}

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
