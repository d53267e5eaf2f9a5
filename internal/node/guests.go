package node

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// guest is a peer that came for an arc's data by invitation. An invitation ends with its epoch, but the
// guest still needs that epoch's last blocks, and those of the next until it is invited again.
type guest struct {
	id    wire.Key
	arc   ring.Arc
	until time.Duration
}

// admits reports whether a peer may be given a cohort's blocks or a copy of its arc.
func (n *Node) admits(cohort *lineage.Cohort, peer wire.Key) bool {
	if cohort.Has(peer) {
		return true
	}
	now, arc, invited := n.Host.Elapsed(), cohort.Arc.Arc, n.planner.Invited(cohort.ID, peer)
	n.guests = slices.DeleteFunc(n.guests, func(g guest) bool { return g.until <= now || invited && g.id == peer && g.arc == arc })
	if invited {
		n.guests = append(n.guests, guest{peer, arc, now + archiveLife})
	}
	return slices.ContainsFunc(n.guests, func(g guest) bool { return g.id == peer && g.arc.Overlaps(arc) }) || n.isFormer(peer, arc)
}

// Admits implements replica.Owner.
func (o owner) Admits(cohort *lineage.Cohort, peer wire.Key) bool { return o.admits(cohort, peer) }

// opensArchive reports whether an ended epoch's blocks are here, and a peer had a place in that epoch
// or has one in the arc now.
func (n *Node) opensArchive(id wire.Hash, peer wire.Key) bool {
	record := n.archived(id)
	if record == nil {
		return false
	}
	halves := record.Arc.Halves()
	return n.admits(&lineage.Cohort{Cohort: record.Lineage.Cohort, ID: id}, peer) || slices.ContainsFunc(halves[:], func(half ring.Arc) bool {
		newest := n.newestAt(half.Start)
		return newest != nil && n.admits(newest.Cohort, peer)
	})
}
