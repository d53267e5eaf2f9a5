package node

import (
	"bytes"
	"slices"

	"github.com/lanternfield/ringcohort/internal/blocklog"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A peer that ends an epoch with no place in the next releases data that is exactly the next cohort's first state.
// Until that cohort has committed a block, too few others may have it, or even the proof that the cohort exists. So the
// release keeps the lineage, and the peer answers for that state as a holder of the new epoch would. No other release has links.

// bequest is such a release, as the copier sees it.
type bequest struct{ heir *lineage.Cohort }

func (b bequest) Cohort() *lineage.Cohort { return b.heir }
func (b bequest) Base() wire.Base         { return blocklog.Start(b.heir) }
func (bequest) DriveTo(uint64)            {}
func (bequest) Admits(wire.Key) bool      { return false }

// bequeath releases data that is just as a cohort starts with it.
func (st *storage) bequeath(heir *lineage.Proved) kv.Change {
	record := recordOf(wire.DutyRelease, heir)
	record.Bytes = heir.Start.Bytes
	return st.noteLeftover(record)
}

func isBequest(record *wire.Holding) bool {
	return record.Duty == wire.DutyRelease && len(record.Lineage.Links) > 0 && record.Arc == record.Lineage.Cohort.Arc
}

// heir is the cohort with a hash, if the peer keeps its first state as a bequest, or else nil.
func (st *storage) heir(id wire.Hash) *lineage.Cohort {
	for _, record := range st.leftovers {
		if isBequest(record) && cohortOf(record) == id {
			return provedBy(record).Cohort
		}
	}
	return nil
}

// isHeir reports whether a peer has a place in a cohort to which an ended one handed over the data that this peer released.
func (st *storage) isHeir(peer wire.Key, ended wire.Hash) bool {
	return slices.ContainsFunc(st.leftovers, func(record *wire.Holding) bool {
		return record.Duty != wire.DutyArchive && record.Lineage.Cohort.Previous == ended && membersOf(record).Has(peer)
	})
}

// recallHeirs puts the bequests' cohorts back in the directory, which forgets them in a restart, or for room.
func (st *storage) recallHeirs() {
	for _, record := range st.leftovers {
		st.upgradeRelease(record)
		if isBequest(record) && st.directory.Get(cohortOf(record)) == nil {
			st.directory.Add(provedBy(record))
		}
	}
}

// upgradeRelease makes a bequest of one that version 0.4 stored without its lineage. That is so of a release
// whose cohort follows an archived one, if the peer has held the arc in no cohort since.
func (st *storage) upgradeRelease(record *wire.Holding) {
	if record.Duty != wire.DutyRelease || len(record.Lineage.Links) > 0 || record.Arc != record.Lineage.Cohort.Arc {
		return
	}
	archive := st.archived(record.Lineage.Cohort.Previous)
	if archive == nil {
		return
	}
	lastHeld := st.Disk.Get(record.Arc.Key(lastHeldPrefix))
	if lastHeld == nil { // it may be half of a split
		lastHeld = st.Disk.Get(archive.Arc.Key(lastHeldPrefix))
	}
	if !bytes.Equal(lastHeld, wire.Bytes(new(provedBy(archive).Anchor()))) {
		return
	}
	proof := &wire.Lineage{Cohort: record.Lineage.Cohort}
	for _, ended := range st.archivesOf(record.Arc.Arc) {
		if end := blocklog.End(st.Disk, cohortOf(ended)); end != nil {
			proof.Links = append(proof.Links, wire.Link{Cohort: ended.Lineage.Cohort, End: *end})
		}
	}
	if heir, err := st.directory.Learn(proof); err == nil && heir.Traced() && len(heir.Links) > 0 {
		record.Lineage.Links = heir.Links
		st.Disk.Write([]kv.Change{save(record)})
	}
}
