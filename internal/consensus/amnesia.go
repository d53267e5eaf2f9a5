package consensus

import (
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// LoseVoteHistory makes a cohort's holder blank, since it may have signed more than its disk shows.
func LoseVoteHistory(disk kv.Reader, cohort wire.Hash) kv.Change {
	j := journal{cohort: cohort}
	var safety wire.Safety
	kv.MustParse(disk.Get(j.key(safetyRecord)), &safety)
	safety.Blank = true
	return j.put(safetyRecord, &safety)
}
