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

func (o owner) Outsiders(cohort *lineage.Cohort) (hints []wire.Hint) {
	for _, p := range o.overlay.Around(cohort.Arc.Centre()) {
		addr := o.overlay.Addr(p.ID).Dial
		if len(hints) < outsidersAwaited && p.ID != o.self && !cohort.Has(p.ID) && !o.overlay.Down(p.ID) && addr != "" {
			hints = append(hints, wire.Hint{ID: p.ID, Addr: addr})
		}
	}
	return hints
}

// greet comes before each message from a peer.
func (n *Node) greet(id wire.Key) {
	if len(n.greeted) == outsidersGreeted || slices.Contains(n.greeted, id) ||
		!slices.ContainsFunc(n.holdings, func(h *holding) bool { return !h.cohort.Has(id) }) {
		return
	}
	n.greeted = append(n.greeted, id)
	for _, h := range n.holdings {
		if h.replica != nil && h.cohort.Seat(n.self) >= 0 && !h.cohort.Has(id) {
			n.send(id, &wire.Locate{Position: h.arc().Start, Serial: n.serial, Known: h.cohort.ID})
		}
	}
}

// showSuccessor tells the other members of a later cohort. They may be a super-majority without this peer.
func (n *Node) showSuccessor(h *holding) {
	if n.newestAt(h.arc().Start) == h.cohort {
		return
	}
	located := n.locate(h.arc().Start, n.serial, h.cohort.ID)
	for _, member := range h.cohort.Members() {
		if member.ID != n.self {
			n.send(member.ID, located)
		}
	}
}
