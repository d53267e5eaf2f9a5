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

func (as *arcs) noteOutage(h *holding) {
	out := h.replica.Out()
	if out || h.out {
		h.unsureUntil = as.Host.Elapsed() + newsTime
	}
	h.out = out
}

// mayBeSeated reports whether a learner may have got a place without hearing of it, or be about to. It then keeps
// the arc, since a new cohort may have too few other holders to vouch for a copy.
func (as *arcs) mayBeSeated(h *holding) bool {
	over := func(at ring.Position) bool { return as.locator.newestAt(at).Outranks(h.cohort.Cohort) }
	if h.replica == nil || over(h.arc().Start) && over(h.arc().Centre()) {
		return false
	}
	as.noteOutage(h)
	return as.Host.Elapsed() < h.unsureUntil || as.recovery.drowsy()
}

// owesFirstState reports whether a learner voted in the epoch before, and may yet have to vouch for what that handed over.
func (as *arcs) owesFirstState(h *holding) bool {
	archive := as.storage.archived(h.cohort.Previous)
	return h.atStart() && archive != nil && membersOf(archive).Seat(as.self) >= 0 && !as.locator.newestAt(h.arc().Start).Outranks(h.cohort.Cohort)
}

// hasPlaceIn counts a place in a later epoch too, which the holding has yet to reach.
func (as *arcs) hasPlaceIn(h *holding) bool {
	return h.cohort.Has(as.self) || as.locator.newestAt(h.arc().Start).Has(as.self) || as.locator.newestAt(h.arc().Centre()).Has(as.self)
}

// dropUnwantedCopies ends the unfinished copies that placement does not know of, such as those that
// a restart resumed. No voter would answer them.
func (as *arcs) dropUnwantedCopies() {
	now := as.Host.Elapsed()
	for _, h := range slices.Clone(as.holdings) {
		if h.whole() || as.hasPlaceIn(h) {
			continue
		}
		h.invited = cmp.Or(h.invited, now)
		if as.planner.Leaving() || now-h.invited > uninvitedFor {
			as.drop(h, h.cohort.Cohort)
		}
	}
}
