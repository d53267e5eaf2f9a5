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

// noteLeftover notes a leftover, and returns the change that stores the note.
func (n *Node) noteLeftover(record *wire.Holding) kv.Change {
	if record.Since == 0 { // a part of an older leftover keeps its age
		record.Since = wire.TimeOf(n.Host.Now())
	}
	n.leftovers = append(n.leftovers, record)
	return save(record)
}

func (n *Node) forget(record *wire.Holding) kv.Change {
	n.leftovers = slices.DeleteFunc(slices.Clone(n.leftovers), func(other *wire.Holding) bool { return other == record })
	return erase(record)
}

// release notes that the peer no longer keeps an arc current, as of a cohort.
func (n *Node) release(arc ring.Arc, asOf *lineage.Cohort, bytes uint64) kv.Change {
	return n.noteLeftover(&wire.Holding{Duty: wire.DutyRelease, Arc: wire.Arc{Arc: arc}, Lineage: wire.Lineage{Cohort: asOf.Cohort}, Bytes: bytes})
}

// reclaim takes an arc out of the released data, so that nothing deletes it under a holding.
func (n *Node) reclaim(arc ring.Arc) (changes []kv.Change) {
	n.stopCatchUp(arc)
	for _, record := range n.leftovers {
		if record.Duty != wire.DutyArchive && record.Arc.Overlaps(arc) {
			changes = append(changes, n.forget(record))
			for _, rest := range outside(record.Arc.Arc, arc) {
				changes = append(changes, n.noteLeftover(partOf(record, rest)))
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

func (n *Node) archived(cohort wire.Hash) *wire.Holding {
	for _, record := range n.leftovers {
		if record.Duty == wire.DutyArchive && cohortOf(record) == cohort {
			return record
		}
	}
	return nil
}

// sawEnd reports whether the leftovers show that an epoch is over. After a restart the directory
// does not, and copying that epoch again would overwrite newer data and the peer's promises.
func (n *Node) sawEnd(cohort *lineage.Cohort) bool {
	return n.archived(cohort.ID) != nil ||
		slices.ContainsFunc(n.leftovers, func(record *wire.Holding) bool { return isAfter(record, cohort) })
}

// isAfter reports whether a leftover dates from after a cohort. The epochs of a split's two
// halves do not compare.
func isAfter(record *wire.Holding, cohort *lineage.Cohort) bool {
	asOf := lineage.Cohort{Cohort: record.Lineage.Cohort}
	return asOf.Arc.Overlaps(cohort.Arc.Arc) && asOf.Outranks(cohort)
}

func (n *Node) tidyLeftovers() {
	n.copier.Tidy()
	n.dropUnwantedCopies()
	n.reviewRoom()
	for _, record := range n.leftovers {
		switch {
		case record.Duty == wire.DutyRelease:
			n.askSuccessor(record)
		case record.Duty == wire.DutyArchive && !n.within(archiveLife, record.Since) && n.succeeded(record.Arc.Arc):
			n.delete(record)
		}
	}
}

// succeeded reports whether every later epoch of an arc, as far as it concerns this peer, works.
func (n *Node) succeeded(arc ring.Arc) bool {
	return !slices.ContainsFunc(n.leftovers, func(record *wire.Holding) bool {
		return record.Duty == wire.DutyRelease && record.Arc.Overlaps(arc)
	}) && !slices.ContainsFunc(n.overlapping(arc), func(h *holding) bool {
		return h.replica == nil || h.replica.Base().Block == h.cohort.ID
	})
}

func (n *Node) delete(record *wire.Holding) {
	if record.Duty == wire.DutyArchive {
		n.Disk.Write(append(n.noteFormer(record), n.forget(record)), blocklog.Records(cohortOf(record)))
		return
	}
	n.stopCatchUp(record.Arc.Arc)
	n.env.Room.Deleted(record.Arc.Arc)
	if n.Declared != nil {
		n.Declared.Dropped(record.Arc.Arc)
	}
	n.Disk.Write([]kv.Change{n.forget(record)}, txn.Ranges(record.Arc.Arc)...)
}

// askSuccessor asks the cohort that holds released data now for a commit certificate.
func (n *Node) askSuccessor(record *wire.Holding) {
	n.lookUp(record.Arc.Start)
	if cohort := n.directory.At(record.Arc.Start); cohort != nil && !cohort.Has(n.self) {
		voter := cohort.Coordinator(n.Host.Rand().Uint64())
		n.send(voter, &wire.Fetch{Cohort: cohort.ID, Arc: cohort.Arc, Height: math.MaxUint64})
	}
}

// confirmRelease lets released data be deleted once a cohort without this peer has committed a
// block of its own, which shows that a super-majority of it has the data.
func (n *Node) confirmRelease(cohort *lineage.Cohort, cert *wire.Cert) {
	for _, record := range n.leftovers {
		if record.Duty != wire.DutyRelease || !record.Arc.Overlaps(cohort.Arc.Arc) || isAfter(record, cohort) {
			continue
		}
		if cohort.Has(n.self) || cert.Vote.Commit == nil || cohort.CheckCert(n.Trust, cert) != nil {
			return
		}
		covered := record.Arc.Arc
		if covered.Covers(cohort.Arc.Arc) {
			covered = cohort.Arc.Arc
		}
		spare := partOf(record, covered)
		spare.Duty = wire.DutySpare
		n.Disk.Write(append(n.reclaim(covered), n.noteLeftover(spare)))
	}
}
