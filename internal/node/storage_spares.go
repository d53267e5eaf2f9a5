package node

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/handoff"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/placement"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A spare is the copy of an arc in which the peer has lost its place. Places come back, so it is
// kept while there is room, and is fed no blocks. It must not keep deleted values for ever, so
// before each purge of the store it catches up, or is erased.

const (
	// freshFor is how old a spare may be at a purge.
	freshFor = time.Hour
	// catchUpFor is how long a purge waits for spares, counted in the time that the peer runs.
	catchUpFor = 30 * time.Minute
)

var catchUpKey = []byte("nx")

// spareCopy brings one spare up to date.
type spareCopy struct {
	*handoff.Copy
	cohort *lineage.Proved
	// doneBytes is its progress at the last upkeep.
	doneBytes uint64
}

// spares lists those farthest from the peer first, since it is least likely to be recalled there.
func (st *storage) spares() []*wire.Holding {
	spares := slices.DeleteFunc(slices.Clone(st.leftovers), func(record *wire.Holding) bool { return record.Duty != wire.DutySpare })
	self := identity.Position(&st.Card)
	slices.SortStableFunc(spares, func(a, b *wire.Holding) int {
		return cmp.Compare(self.Distance(b.Arc.Centre()), self.Distance(a.Arc.Centre()))
	})
	return spares
}

func (st *storage) keepsSpareIn(arc ring.Arc) bool {
	return slices.ContainsFunc(st.leftovers, func(record *wire.Holding) bool { return record.Duty == wire.DutySpare && record.Arc.Overlaps(arc) })
}

// shedSpares deletes spares until the peer stores no more than limit, or has none.
func (st *storage) shedSpares(limit uint64) {
	for _, record := range st.spares() {
		if st.storedBytes() <= limit && limit > 0 {
			return
		}
		st.delete(record)
	}
}

// keptArcs names the arcs whose data the peer keeps without following them.
func (st *storage) keptArcs() (arcs []string) {
	for _, record := range st.leftovers {
		if record.Duty == wire.DutySpare || record.Duty == wire.DutyRelease {
			arcs = append(arcs, record.Arc.String())
		}
	}
	slices.Sort(arcs)
	return arcs
}

// freshenSpares is called at each upkeep while a purge is due, and reports whether every spare
// that is left is fresh.
func (st *storage) freshenSpares() bool {
	now, self := wire.TimeOf(st.Host.Now()), identity.Position(&st.Card)
	waited, _ := binary.Varint(st.Disk.Get(catchUpKey))
	var stale []*wire.Holding
	for _, record := range st.spares() {
		switch {
		case record.Since <= now && now < record.Since.Add(freshFor):
		case time.Duration(waited) >= catchUpFor, st.planner.Leaving(), !placement.Covers(self, st.planner.Reach(), record.Arc.Arc):
			st.delete(record)
		default:
			stale = append(stale, record)
		}
	}
	if len(stale) == 0 {
		st.stopCatchUp(ring.Arc{})
		st.Disk.Write([]kv.Change{{Key: catchUpKey}})
		return true
	}
	st.Disk.Write([]kv.Change{{Key: catchUpKey, Value: binary.AppendVarint(nil, waited+int64(upkeepGap))}})
	for _, record := range stale {
		st.catchUp(record)
	}
	return false
}

// catchUp keeps a copy going for a spare, or for the first part of it if its arc has split.
func (st *storage) catchUp(record *wire.Holding) {
	st.locator.lookUp(record.Arc.Start)
	cohort := st.directory.At(record.Arc.Start)
	if cohort == nil || !record.Arc.Covers(cohort.Arc.Arc) || isAfter(record, cohort.Cohort) {
		return
	}
	for _, c := range st.spareCopies {
		if c.cohort.Arc.Overlaps(cohort.Arc.Arc) {
			before := c.doneBytes
			c.doneBytes, _ = c.Progress()
			if c.cohort.ID == cohort.ID || c.doneBytes > before { // a snapshot outlasts its epoch
				return
			}
		}
	}
	st.stopCatchUp(cohort.Arc.Arc)
	st.spareCopies = append(st.spareCopies, &spareCopy{cohort: cohort, Copy: st.copier.Start(cohort.Cohort, func(base wire.Base) {
		fresh := &wire.Holding{Duty: wire.DutySpare, Arc: cohort.Arc, Lineage: wire.Lineage{Cohort: cohort.Cohort.Cohort}, Bytes: base.Tally.Bytes}
		st.Disk.Write(append(st.reclaim(cohort.Arc.Arc), st.noteLeftover(fresh)))
		st.Log.Info("spare caught up", "arc", cohort.Arc.Arc)
	})})
}

// stopCatchUp must be called before anything else writes a spare's data.
func (st *storage) stopCatchUp(arc ring.Arc) {
	var others []*spareCopy
	for _, c := range st.spareCopies {
		if c.cohort.Arc.Overlaps(arc) {
			c.Cancel()
		} else {
			others = append(others, c)
		}
	}
	st.spareCopies = others
}
