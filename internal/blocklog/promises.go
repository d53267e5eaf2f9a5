package blocklog

import (
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/wire"
)

var haltPrefix = []byte("h")

// Remember is the first safety record of a cohort's holder. A blank holder had no earlier part
// in the arc as far as its disk can tell, which is also how a wiped voter looks.
func Remember(cohort wire.Hash, blank bool) kv.Change {
	return (&journal{cohort: cohort}).put(safetyRecord, &wire.Safety{Blank: blank})
}

// WasBlank reads back whether a cohort's holder is blank.
func WasBlank(disk kv.Reader, cohort wire.Hash) bool {
	return (&journal{cohort: cohort}).promises(disk).Blank
}

// KnowsCertificate reports whether a cohort's holder has stored one, which outlasts its data.
func KnowsCertificate(disk kv.Reader, cohort wire.Hash) bool {
	return (&journal{cohort: cohort}).promises(disk).High != nil
}

// LoseVoteHistory makes a cohort's holder blank, since it may have signed more than its disk shows.
func LoseVoteHistory(disk kv.Reader, cohort wire.Hash) kv.Change {
	j := journal{cohort}
	promises := j.promises(disk)
	promises.Blank = true
	return j.put(safetyRecord, &promises)
}

func (j *journal) promises(disk kv.Reader) (promises wire.Safety) {
	kv.MustParse(disk.Get(j.key(safetyRecord)), &promises)
	return promises
}

// Promises is the voter's stored record.
func (l *Log) Promises() wire.Safety { return l.journal.promises(l.disk) }

// Save implements safety.Store.
func (l *Log) Save(promises *wire.Safety) {
	l.disk.WriteAhead([]kv.Change{l.journal.put(safetyRecord, promises)})
}

// AfterSync implements safety.Store.
func (l *Log) AfterSync(done func()) { l.disk.AfterSync(done) }

// Halt stores the voter's last promises, and one more: to vote in no cohort of this arc and generation.
func (l *Log) Halt(promises wire.Safety) {
	l.disk.Write([]kv.Change{l.journal.put(safetyRecord, &promises), Halt(l.cohort)})
}

// Halt is that promise alone, for a holder that has no log yet.
func Halt(cohort *lineage.Cohort) kv.Change {
	return kv.Change{Key: cohort.Arc.Key(haltPrefix), Value: wire.Bytes(&wire.Halt{Arc: cohort.Arc, Generation: cohort.Generation})}
}

// NoteStated makes a halt final, since a recovery may now rest on it.
func (l *Log) NoteStated() {
	l.disk.Write([]kv.Change{{Key: l.journal.key(statedRecord), Value: []byte{1}}})
}

// Stated reports whether the halt is final.
func (l *Log) Stated() bool { return l.disk.Get(l.journal.key(statedRecord)) != nil }

// Unhalt takes back a halt that is not.
func Unhalt(cohort *lineage.Cohort) kv.Change { return kv.Change{Key: cohort.Arc.Key(haltPrefix)} }

// Halted reports whether such a promise covers a cohort.
func Halted(disk kv.Reader, cohort *lineage.Cohort) (found bool) {
	disk.Scan(kv.Prefixed(haltPrefix), func(_, value []byte) bool {
		var order wire.Halt
		kv.MustParse(value, &order)
		found = order.Generation >= cohort.Generation && order.Arc.Overlaps(cohort.Arc.Arc)
		return !found
	})
	return found
}

// Halted reports whether one covers this cohort.
func (l *Log) Halted() bool { return Halted(l.disk, l.cohort) }
