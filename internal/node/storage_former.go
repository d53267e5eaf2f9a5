package node

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A holder remembers the members of its arcs' past epochs, because their spares may catch up from it.

// formerFor is how long a former member may go on copying.
const formerFor = 30 * 24 * time.Hour

var formerPrefix = []byte("nf")

func formerKey(peer wire.Key) []byte { return slices.Concat(formerPrefix, peer[:]) }

func membersOf(record *wire.Holding) *lineage.Cohort {
	return &lineage.Cohort{Cohort: record.Lineage.Cohort}
}

// noteFormer returns the notes that outlast an archive, and drops those that are too old.
func (st *storage) noteFormer(archive *wire.Holding) (changes []kv.Change) {
	st.scanFormer(formerPrefix, func(key []byte, note *wire.Holding) {
		if !st.within(formerFor, note.Since) {
			changes = append(changes, kv.Change{Key: key})
		}
	})
	note := wire.Bytes(&wire.Holding{Arc: archive.Arc, Since: archive.Since})
	for _, member := range membersOf(archive).Members() {
		changes = append(changes, kv.Change{Key: archive.Arc.Key(formerKey(member.ID)), Value: note})
	}
	return changes
}

func (st *storage) isFormer(peer wire.Key, arc ring.Arc) bool {
	found := slices.ContainsFunc(st.leftovers, func(record *wire.Holding) bool {
		return record.Duty == wire.DutyArchive && record.Arc.Covers(arc) && membersOf(record).Has(peer)
	})
	st.scanFormer(formerKey(peer), func(_ []byte, note *wire.Holding) {
		found = found || note.Arc.Covers(arc) && st.within(formerFor, note.Since)
	})
	return found
}

func (st *storage) scanFormer(prefix []byte, visit func(key []byte, note *wire.Holding)) {
	st.Disk.Scan(kv.Prefixed(prefix), func(key, value []byte) bool {
		note := new(wire.Holding)
		kv.MustParse(value, note)
		visit(key, note)
		return true
	})
}
