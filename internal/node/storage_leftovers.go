package node

import (
	"math"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/blocklog"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// pruneGap paces the dropping of old blocks, which go after one to two gaps.
	pruneGap = 10 * time.Minute
	// archiveLife is how long an ended epoch's blocks are kept for holders that lag.
	archiveLife = 10 * time.Minute
)

func (st *storage) loadLeftover(record *wire.Holding) { st.leftovers = append(st.leftovers, record) }

// noteLeftover notes a leftover, and returns the change that stores the note.
func (st *storage) noteLeftover(record *wire.Holding) kv.Change {
	if record.Since == 0 { // a part of an older leftover keeps its age
		record.Since = wire.TimeOf(st.Host.Now())
	}
	st.leftovers = append(st.leftovers, record)
	return save(record)
}

func (st *storage) forget(record *wire.Holding) kv.Change {
	if st.isRival(record) {
		st.Disk.Write([]kv.Change{{Key: record.Arc.Key(rivalPrefix)}})
	}
	st.leftovers = slices.DeleteFunc(slices.Clone(st.leftovers), func(other *wire.Holding) bool { return other == record })
	return erase(record)
}

// release notes that the peer no longer keeps an arc current, as of a cohort.
func (st *storage) release(arc ring.Arc, asOf *lineage.Cohort, bytes uint64) kv.Change {
	return st.noteLeftover(&wire.Holding{Duty: wire.DutyRelease, Arc: wire.Arc{Arc: arc}, Lineage: wire.Lineage{Cohort: asOf.Cohort}, Bytes: bytes})
}

// reclaim takes an arc out of the released data, so that nothing deletes it under a holding.
func (st *storage) reclaim(arc ring.Arc) (changes []kv.Change) {
	st.stopCatchUp(arc)
	for _, record := range st.leftovers {
		if record.Duty != wire.DutyArchive && record.Arc.Overlaps(arc) {
			changes = append(changes, st.forget(record))
			for _, rest := range outside(record.Arc.Arc, arc) {
				changes = append(changes, st.noteLeftover(partOf(record, rest)))
			}
		}
	}
	return changes
}

func partOf(record *wire.Holding, arc ring.Arc) *wire.Holding {
	part := *record
	part.Arc.Arc, part.Bytes = arc, record.Bytes>>(arc.Depth-record.Arc.Depth)
	return &part
}

func (st *storage) archived(cohort wire.Hash) *wire.Holding {
	for _, record := range st.leftovers {
		if record.Duty == wire.DutyArchive && cohortOf(record) == cohort {
			return record
		}
	}
	return nil
}

// sawEnd reports whether the leftovers show that an epoch is over. After a restart the directory
// does not, and copying that epoch again would overwrite newer data and the peer's promises.
func (st *storage) sawEnd(cohort *lineage.Cohort) bool {
	return st.archived(cohort.ID) != nil || st.keepsRivalOf(cohort) ||
		slices.ContainsFunc(st.leftovers, func(record *wire.Holding) bool { return isAfter(record, cohort) })
}

// isAfter reports whether a leftover dates from after a cohort. The epochs of a split's two
// halves do not compare.
func isAfter(record *wire.Holding, cohort *lineage.Cohort) bool {
	asOf := lineage.Cohort{Cohort: record.Lineage.Cohort}
	return asOf.Arc.Overlaps(cohort.Arc.Arc) && asOf.Outranks(cohort)
}

// redate mends those of some leftovers that claim to be from after a cohort which had not ended. They would keep the peer out of the arc.
func (st *storage) redate(leftovers []*wire.Holding, inOffice *lineage.Cohort) (found bool) {
	for _, record := range leftovers {
		if !isAfter(record, inOffice) || !slices.Contains(st.leftovers, record) {
			continue
		}
		if found = true; record.Duty == wire.DutyArchive {
			st.delete(record)
		} else {
			st.Disk.Write([]kv.Change{st.forget(record), st.release(record.Arc.Arc, inOffice, record.Bytes)})
		}
	}
	return found
}

func (st *storage) tidyLeftovers() {
	st.copier.Tidy()
	st.arcs.dropUnwantedCopies()
	st.reviewRoom()
	st.recallHeirs()
	for _, record := range st.leftovers {
		switch {
		case record.Duty == wire.DutyRelease:
			st.askSuccessor(record)
		case record.Duty == wire.DutyArchive && !st.within(archiveLife, record.Since) && st.succeeded(record.Arc.Arc):
			st.delete(record)
		}
	}
}

// succeeded reports whether every later epoch of an arc, as far as it concerns this peer, works.
func (st *storage) succeeded(arc ring.Arc) bool {
	return !slices.ContainsFunc(st.leftovers, func(record *wire.Holding) bool {
		return record.Duty == wire.DutyRelease && record.Arc.Overlaps(arc)
	}) && !slices.ContainsFunc(st.arcs.overlapping(arc), func(h *holding) bool {
		return h.replica == nil || h.atStart()
	})
}

func (st *storage) delete(record *wire.Holding) {
	if record.Duty == wire.DutyArchive {
		st.Disk.Write(append(st.noteFormer(record), st.forget(record)), blocklog.Records(cohortOf(record)))
		return
	}
	st.stopCatchUp(record.Arc.Arc)
	st.env.Room.Deleted(record.Arc.Arc)
	if st.Declared != nil {
		st.Declared.Dropped(record.Arc.Arc)
	}
	st.Disk.Write([]kv.Change{st.forget(record)}, txn.Ranges(record.Arc.Arc)...)
}

// askSuccessor asks the cohort that holds released data now for a commit certificate.
func (st *storage) askSuccessor(record *wire.Holding) {
	st.locator.lookUp(record.Arc.Start)
	if cohort := st.directory.At(record.Arc.Start); cohort != nil && !cohort.Has(st.self) {
		voter := cohort.Coordinator(st.Host.Rand().Uint64())
		st.send(voter, &wire.Fetch{Cohort: cohort.ID, Arc: cohort.Arc, Height: math.MaxUint64})
	}
}

// confirmRelease lets released data be deleted once a cohort without this peer has committed a
// block of its own, which shows that a super-majority of it has the data.
func (st *storage) confirmRelease(cohort *lineage.Cohort, cert *wire.Cert) {
	for _, record := range st.leftovers {
		if record.Duty != wire.DutyRelease || !record.Arc.Overlaps(cohort.Arc.Arc) || isAfter(record, cohort) {
			continue
		}
		if cohort.Has(st.self) || st.keepsRivalOf(cohort) || cert.Vote.Commit == nil || cohort.CheckCert(st.Trust, cert) != nil {
			return
		}
		covered := record.Arc.Arc
		if covered.Covers(cohort.Arc.Arc) {
			covered = cohort.Arc.Arc
		}
		spare := partOf(record, covered)
		spare.Duty, spare.Lineage.Links = wire.DutySpare, nil
		st.Disk.Write(append(st.reclaim(covered), st.noteLeftover(spare)))
	}
}
