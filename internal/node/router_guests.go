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
func (rt *router) admits(cohort *lineage.Cohort, peer wire.Key) bool {
	if cohort.Has(peer) {
		return true
	}
	now, arc, invited := rt.Host.Elapsed(), cohort.Arc.Arc, rt.planner.Invited(cohort.ID, peer)
	rt.guests = slices.DeleteFunc(rt.guests, func(g guest) bool { return g.until <= now || invited && g.id == peer && g.arc == arc })
	if invited {
		rt.guests = append(rt.guests, guest{peer, arc, now + archiveLife})
	}
	return slices.ContainsFunc(rt.guests, func(g guest) bool { return g.id == peer && g.arc.Overlaps(arc) }) || rt.storage.isFormer(peer, arc)
}

// opensArchive reports whether an ended epoch's blocks are here, and a peer had a place in that epoch
// or has one in the arc now.
func (rt *router) opensArchive(id wire.Hash, peer wire.Key) bool {
	record := rt.storage.archived(id)
	if record == nil {
		return false
	}
	if rt.storage.isHeir(peer, id) { // the directory may not know that cohort
		return true
	}
	halves := record.Arc.Halves()
	return rt.admits(&lineage.Cohort{Cohort: record.Lineage.Cohort, ID: id}, peer) || slices.ContainsFunc(halves[:], func(half ring.Arc) bool {
		newest := rt.locator.newestAt(half.Start)
		return newest != nil && rt.admits(newest.Cohort, peer)
	})
}
