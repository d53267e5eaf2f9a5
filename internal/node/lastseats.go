package node

import (
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// lastSeatsPrefix has, for each arc, the last cohort in which the peer had a vote. That outlasts the
// holding, until a checkpoint retires it: the directory traces later cohorts from it.
var lastSeatsPrefix = []byte("nv")

func (n *Node) noteSeat(cohort *lineage.Cohort) {
	if cohort.Seat(n.self) >= 0 && n.directory.Seated(cohort) {
		n.Disk.Write([]kv.Change{{Key: cohort.Arc.Key(lastSeatsPrefix), Value: wire.Bytes(&cohort.Cohort)}})
	}
}

func (n *Node) loadSeats() {
	var retired []kv.Change
	n.Disk.Scan(kv.Prefixed(lastSeatsPrefix), func(key, value []byte) bool {
		var record wire.Cohort
		kv.MustParse(value, &record)
		cohort, err := lineage.NewCohort(record)
		must(err)
		if lineage.Retired(n.Trust, cohort) {
			retired = append(retired, kv.Change{Key: key})
		} else {
			n.directory.Seated(cohort)
		}
		return true
	})
	if len(retired) > 0 {
		n.Disk.Write(retired)
	}
}
