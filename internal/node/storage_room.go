package node

import (
	"cmp"
	"slices"

	"github.com/lanternfield/ringcohort/internal/blocklog"
	"github.com/lanternfield/ringcohort/internal/handoff"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/placement"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/room"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A captured arc can name any peer as a member, and then grow, split and hand over without end.

const (
	// An honest arc splits because the ring has grown, or into halves of more than sliverBytes. Any
	// other part is a sliver, and a peer keeps maxSlivers in the width that an arc should have.
	sliverBytes = 64 << 20
	maxSlivers  = 32
	// maxArchives is how many of one arc's ended epochs keep their blocks.
	maxArchives = 16
)

func (st *storage) newMeter() *room.Meter {
	return room.NewMeter(room.Config{
		Clock: st.Host, Disk: st.Disk, Footprint: handoff.Footprint, DiskBears: st.DiskBears,
		Budget: func() uint64 { return st.planner.UsableBytes() },
		RoomFor: func(arc ring.Arc, budget uint64, all []room.Stored) uint64 {
			return st.planner.RoomFor(arc, budget, all)
		},
		Claimed: func() []room.Stored { return st.stored(wire.DutyRelease) },
	})
}

// stored lists the holdings, and the leftovers that have one of some duties.
func (st *storage) stored(duties ...wire.Duty) []room.Stored {
	all := make([]room.Stored, 0, len(st.arcs.all()))
	for _, h := range st.arcs.all() {
		if h.whole() || h.copy != nil { // or it is only now being opened
			all = append(all, room.Stored{Arc: h.arc(), Bytes: h.bytes(), Unkept: st.recovery.isRegained(h.arc())})
		}
	}
	for _, record := range st.leftovers {
		if slices.Contains(duties, record.Duty) {
			all = append(all, room.Stored{Arc: record.Arc.Arc, Bytes: record.Bytes})
		}
	}
	return all
}

func (h *holding) lacksRoom() bool {
	return h.copy != nil && h.copy.LacksRoom() || h.replica != nil && h.replica.LacksRoom()
}

// oneSliverTooMany reports whether an arc of some size is a sliver, and the peer has all that it keeps there.
func (st *storage) oneSliverTooMany(arc ring.Arc, bytes uint64) bool {
	size := st.overlay.Size()
	depth := max(st.Trust.AnchorAt(arc.Start).Arc.Depth, placement.Depth(int(size.Peers), st.Trust.Charter().Settings))
	if !size.Known || arc.Depth <= depth || bytes > sliverBytes {
		return false
	}
	slivers := st.stored(wire.DutyRelease, wire.DutySpare)
	// A narrower stretch may have fewer, so a captured one leaves a place for the arcs beside it.
	for most := maxSlivers; depth < arc.Depth; depth, most = depth+1, most-1 {
		slivers = slices.DeleteFunc(slivers, func(s room.Stored) bool {
			return s.Bytes > sliverBytes || s.Arc.Overlaps(arc) || !ring.ArcAt(arc.Start, depth).Covers(s.Arc)
		})
		if len(slivers) >= most {
			return true
		}
	}
	return false
}

// archivesOf lists an arc's, oldest first.
func (st *storage) archivesOf(arc ring.Arc) []*wire.Holding {
	archives := slices.DeleteFunc(slices.Clone(st.leftovers), func(record *wire.Holding) bool {
		return record.Duty != wire.DutyArchive || !record.Arc.Covers(arc)
	})
	slices.SortStableFunc(archives, func(a, b *wire.Holding) int { return cmp.Compare(a.Lineage.Cohort.Epoch, b.Lineage.Cohort.Epoch) })
	return archives
}

// trimArchives deletes an arc's oldest archives. Each later epoch that has ended shows that they are not needed to get into it.
func (st *storage) trimArchives(arc ring.Arc) {
	archives := st.archivesOf(arc)
	for _, record := range archives[:max(len(archives)-maxArchives, 0)] {
		st.Disk.Write([]kv.Change{st.forget(record)}, blocklog.Records(cohortOf(record)))
	}
}

// reviewRoom has spares count for what they really take, so that they are shed in time.
func (st *storage) reviewRoom() {
	st.recovery.reviewRegained()
	st.env.Room.Review()
	for _, record := range st.spares() {
		record.Bytes = max(record.Bytes, st.env.Room.Bytes(record.Arc.Arc))
	}
}
