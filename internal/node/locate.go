package node

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/replica"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const lookupLife = 20 * time.Second

// newestAt does not rely on the directory alone, which may have dropped a held cohort for room.
func (n *Node) newestAt(p ring.Position) *lineage.Proved {
	known := n.directory.At(p)
	if h := n.holdingAt(p); h != nil && (known == nil || !known.Outranks(h.cohort.Cohort)) {
		return h.cohort
	}
	return known
}

// locate says who holds a position, or who may know better.
func (n *Node) locate(p ring.Position, serial uint64, known wire.Hash) *wire.Located {
	located := &wire.Located{Position: p}
	cohort := n.newestAt(p)
	if cohort != nil {
		located.Lineage = cohort.ShortProof(n.Trust, serial, known)
		located.Lineage.Checkpoints = identity.Page(located.Lineage.Checkpoints)
		for _, member := range cohort.Members() {
			if addr := n.overlay.Addr(member.ID).Dial; member.Public && addr != "" {
				located.Hints = append(located.Hints, wire.Hint{ID: member.ID, Addr: addr})
			}
		}
		if h := n.holdingOf(cohort.ID); h != nil && h.replica != nil {
			located.Holds, located.Term = true, h.replica.Term()
			located.Hints = append(n.towardRival(h), located.Hints...)
			return located
		}
		located.Hints = located.Hints[:min(len(located.Hints), hopWidth)]
	}
	located.Hints = append(n.nextHops(p), located.Hints...)
	return located
}

// nextHops aims at the position, and also at its arc's centre, where the cohort is when the
// arc is wider than the peers that hold it.
func (n *Node) nextHops(p ring.Position) []wire.Hint {
	centre := lineage.AnchorAt(n.Trust, p).Arc.Centre()
	if cohort := n.newestAt(p); cohort != nil {
		centre = cohort.Arc.Centre()
	}
	hints := n.overlay.Nearer(p, hopWidth)
	for _, hint := range n.overlay.Nearer(centre, hopWidth/2) {
		if !slices.Contains(hints, hint) {
			hints = append(hints, hint)
		}
	}
	return hints
}

func (n *Node) redirect(clients []host.Addr, cohort *lineage.Proved) {
	if len(clients) == 0 {
		return
	}
	located := n.locate(cohort.Arc.Start, n.serial, cohort.Previous)
	for _, client := range clients {
		n.Host.Send(client, located)
	}
}

func (n *Node) provedCohort(id wire.Hash) *lineage.Proved {
	if h := n.holdingOf(id); h != nil {
		return h.cohort
	}
	return n.directory.Get(id)
}

func (n *Node) onWhich(from host.Sender, which *wire.Which) {
	if cohort := n.provedCohort(which.Cohort); cohort != nil {
		n.Host.Send(from.Addr, n.locate(cohort.Arc.Start, which.Serial, which.Known))
	}
}

func (n *Node) onLocated(from host.Sender, located *wire.Located) {
	if located.Lineage != nil {
		n.directory.Witness(from.ID, &located.Lineage.Cohort)
	}
	n.courier.PullRest(from.Addr, located, func(located *wire.Located) { n.takeLocated(from, located) })
}

func (n *Node) takeLocated(from host.Sender, located *wire.Located) {
	understood := true
	if located.Lineage != nil {
		if cohort, err := n.directory.Learn(located.Lineage); err == nil {
			if cohort.Has(n.self) || len(n.overlapping(cohort.Arc.Arc)) > 0 || n.keepsSpareIn(cohort.Arc.Arc) {
				n.takeHints(from, cohort, located.Hints)
			}
			if located.Holds {
				n.noteSuccessor(cohort.Cohort, from.ID, nil)
			}
			n.reconcile(cohort.Arc.Start, from.ID)
			n.eachReplica((*replica.Replica).Reconsider)
		} else if len(n.overlapping(located.Lineage.Cohort.Arc.Arc)) > 0 {
			n.lookUp(located.Lineage.Cohort.Arc.Start) // the proof may have begun from a cohort unknown here
			n.questionUntraced(located.Lineage.Cohort.Hash())
			understood = false
		}
	}
	if h := n.holdingAt(located.Position); h != nil && h.replica != nil && understood {
		h.replica.Located(from.ID, located.Hints)
	}
	if from.IsPeer() {
		n.courier.TakeLocated(from, located)
	}
}

// takeHints notes where another peer says that a proved cohort's members are.
func (n *Node) takeHints(from host.Sender, cohort *lineage.Proved, hints []wire.Hint) {
	for _, hint := range hints {
		if from.IsPeer() && cohort.Has(hint.ID) {
			n.overlay.Hint(from.ID, hint)
		}
	}
}

// lookUp asks the ring who holds a position. Whatever is learnt arrives through onLocated.
func (n *Node) lookUp(p ring.Position) {
	if n.lookups[p] != nil {
		return
	}
	errand := n.courier.Locate(p, true, func(courier.Delivery) {})
	n.lookups[p] = errand
	n.Host.After(lookupLife, func() {
		errand.Cancel()
		delete(n.lookups, p)
	})
}
