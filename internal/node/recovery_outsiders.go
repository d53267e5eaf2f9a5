package node

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// If the homes of a former cohort are restored together, its members agree that it is still in office. Only
// peers outside it know better. So a voter that starts waits for the nearest of those. Its disk may name none
// that is left, or they may be cut off, so it also asks the first that it hears from.

const (
	outsidersAwaited = 6
	// outsidersGreeted is how many of the peers that it hears from after a start are asked about each arc.
	outsidersGreeted = 32
)

// greet comes before each message from a peer.
func (rc *recovery) greet(id wire.Key) {
	if len(rc.greeted) == outsidersGreeted || slices.Contains(rc.greeted, id) ||
		!slices.ContainsFunc(rc.arcs.all(), func(h *holding) bool { return !h.cohort.Has(id) }) {
		return
	}
	rc.greeted = append(rc.greeted, id)
	for _, h := range rc.arcs.all() {
		if h.replica != nil && h.cohort.Seat(rc.self) >= 0 && !h.cohort.Has(id) {
			rc.send(id, &wire.Locate{Position: h.arc().Start, Serial: rc.checkpoints.storedSerial(), Known: h.cohort.ID})
		}
	}
}

// showSuccessor tells the other members of a later cohort. They may be a super-majority without this peer.
func (rc *recovery) showSuccessor(h *holding) {
	if rc.locator.newestAt(h.arc().Start) == h.cohort {
		return
	}
	located := rc.locator.locate(h.arc().Start, rc.checkpoints.storedSerial(), h.cohort.ID)
	for _, member := range h.cohort.Members() {
		if member.ID != rc.self {
			rc.send(member.ID, located)
		}
	}
}

func (rc *recovery) outsiders(cohort *lineage.Cohort) (hints []wire.Hint) {
	for _, p := range rc.overlay.Around(cohort.Arc.Centre()) {
		addr := rc.overlay.Addr(p.ID).Dial
		if len(hints) < outsidersAwaited && p.ID != rc.self && !cohort.Has(p.ID) && !rc.overlay.Down(p.ID) && p.Public && addr != "" {
			hints = append(hints, wire.Hint{ID: p.ID, Addr: addr})
		}
	}
	return hints
}
