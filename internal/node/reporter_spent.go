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
func (sv *services) loadOf(arc ring.Arc) wire.Load { return sv.book.Load(arc, sv.env.Machine.Uplink) }

// reporterState has what strained voters have told a coordinator, and what this one has told its own.
type reporterState struct {
	strains    spent.Strains
	toldStrain *wire.Load
	toldTerm   uint64
}

// tellStrain follows each message.
func (rp *reporter) tellStrain() {
	load := rp.book.Strain(rp.env.Machine.Uplink)
	if load == nil {
		return
	}
	for _, h := range rp.arcs.all() {
		if h.replica == nil || h.toldStrain == load && h.toldTerm == h.replica.Term() {
			continue
		}
		h.toldStrain, h.toldTerm = load, h.replica.Term()
		if to := h.replica.Coordinator(); to == rp.self {
			h.strains.Note(to, *load, rp.Host.Elapsed())
		} else if h.cohort.Seat(rp.self) >= 0 {
			rp.send(to, &wire.Health{Cohort: h.cohort.ID, Load: *load})
		}
	}
}

func (rt *router) onStrain(voter wire.Key, m *wire.Health) {
	if h := rt.arcs.holdingOf(m.Cohort); h != nil && h.cohort.Seat(voter) >= 0 {
		h.strains.Note(voter, m.Load, rt.Host.Elapsed())
	}
}
