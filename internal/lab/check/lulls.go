package check

import (
	"slices"
	"sort"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/record"
)

// maxLulls bounds the work, since each lull is a replay of all that came before.
const maxLulls = 3

// Lull is how the ring settled between two faults, judged as if the run had ended before the second.
type Lull struct {
	FromS float64 `json:"from_s"`
	ToS   float64 `json:"to_s"`
	// SettleS is nil if the lull was too short to tell.
	SettleS          *float64 `json:"settle_s"`
	MaxCohortChanges int      `json:"max_cohort_changes"`
	Settles          Promise  `json:"settles"`
}

func measureLulls(r *record.Record) (lulls []Lull, err error) {
	for i := 1; i < len(r.Events) && len(lulls) < maxLulls; i++ {
		from, to := r.Events[i-1].At, r.Events[i].At
		if to-from <= settleLimit {
			continue
		}
		w, err := newWorld(before(r, i, to))
		if err != nil {
			return nil, err
		}
		lull := Lull{FromS: from.Seconds(), ToS: to.Seconds(), Settles: Promise{Unit: "arcs"}}
		if settling := w.checkSettling(&lull.Settles); settling != nil {
			lull.SettleS = new(settling.Longest.Seconds())
		}
		lull.Settles.conclude()
		_, lull.MaxCohortChanges = w.checkChanges(new(Promise))
		lulls = append(lulls, lull)
	}
	return lulls, nil
}

// before is the ring's side of a record, up to an event.
func before(r *record.Record, event int, at time.Duration) *record.Record {
	part := *r
	part.Events = slices.Clip(r.Events[:event])
	part.Samples = r.Samples[:sort.Search(len(r.Samples), func(i int) bool { return r.Samples[i].At >= at })]
	return &part
}
