package node

import (
	"fmt"
	"slices"

	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/spent"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Spent is where the peer's time has gone since it started.
func (n *Node) Spent() spent.Figures { return n.book.Totals() }

// noteHandoff is for the old cohort's voters, since every holder would say the same.
func (rp *reporter) noteHandoff(old *lineage.Cohort, next []*lineage.Cohort) {
	if old.Seat(rp.self) < 0 {
		return
	}
	for _, c := range next {
		why := fmt.Sprintf("handoff: new voters %d, new holders %d, standbys %d", newcomers(c.Voters, old.Voters), newcomers(c.Members(), old.Members()), len(c.Standbys))
		if len(next) > 1 {
			why = "handoff: the arc split"
		}
		rp.book.Of(c.Arc.Arc).Changed(c.Epoch, 0, why)
	}
}

func newcomers(now, before []wire.Member) (count int) {
	for _, m := range now {
		if !slices.ContainsFunc(before, func(old wire.Member) bool { return old.ID == m.ID }) {
			count++
		}
	}
	return count
}

// AddLoads fills in each arc's Load, which Status leaves out.
func (n *Node) AddLoads(status *Status) {
	for i := range status.Arcs {
		arc, _ := ring.ParseArc(status.Arcs[i].Arc) // the node wrote it
		status.Arcs[i].Load = n.loadOf(arc)
	}
}

// loadOf covers the last one or two gaps of upkeep.
func (sv *services) loadOf(arc ring.Arc) wire.Load {
	return new(sv.book.Recent()).LoadOf(arc, sv.env.Machine.Uplink.Rate())
}
