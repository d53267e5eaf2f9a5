package node

import (
	"fmt"
	"slices"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Data that a peer has released to a cohort which the arc has since forgotten may be the last of a history.
// Like a whole holding, it stays until the peer's owner gives it up.

var rivalPrefix = []byte("nz")

// keepRivals marks those of some leftovers that are such data, and reports whether there are any.
func (st *storage) keepRivals(leftovers []*wire.Holding, inOffice *lineage.Cohort) (found bool) {
	for _, record := range leftovers {
		if record.Duty == wire.DutyRelease && record.Bytes > 0 && isAfter(record, inOffice) && slices.Contains(st.leftovers, record) {
			found = true
			st.Disk.Write([]kv.Change{{Key: record.Arc.Key(rivalPrefix), Value: []byte{1}}})
		}
	}
	return found
}

func (st *storage) isRival(record *wire.Holding) bool {
	return record.Duty == wire.DutyRelease && st.Disk.Get(record.Arc.Key(rivalPrefix)) != nil
}

// keepsRivalOf spares the cohort that the data was released to, and any that the stewards have since recovered.
func (st *storage) keepsRivalOf(cohort *lineage.Cohort) bool {
	return slices.ContainsFunc(st.leftovers, func(record *wire.Holding) bool {
		return record.Arc.Overlaps(cohort.Arc.Arc) && st.isRival(record) && record.Lineage.Cohort.Generation == cohort.Generation && cohortOf(record) != cohort.ID
	})
}

func (st *storage) rivalWarnings() (warnings []warning) {
	for _, record := range st.leftovers {
		if st.isRival(record) {
			warnings = append(warnings, warning{text: fmt.Sprintf(offTheLineWarning, record.Arc.Arc)})
		}
	}
	return warnings
}

func (st *storage) keepsRival(arc ring.Arc) bool {
	return slices.ContainsFunc(st.leftovers, func(record *wire.Holding) bool { return record.Arc.Arc == arc && st.isRival(record) })
}

func (st *storage) giveUpRival(arc ring.Arc) {
	for _, record := range st.leftovers {
		if record.Arc.Arc == arc || record.Duty == wire.DutyArchive && record.Arc.Overlaps(arc) {
			st.delete(record)
		}
	}
	st.locator.lookUp(arc.Start)
}
