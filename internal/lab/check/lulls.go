package check

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/plan"
)

// settleLimit is how long after churn stops every key must have settled.
const settleLimit = 60 * time.Second

// churn is what starts that time again: a join, a departure, a cut or a change of budget, and the
// end of one. A peer that lies has left the honest ones. Nothing that the product does is churn.
var churn = []plan.Action{
	plan.Join, plan.Start, plan.Leave, plan.Stop, plan.Kill, plan.PowerLoss, plan.Freeze, plan.Thaw, plan.Lie,
	plan.Cut, plan.Heal, plan.SetCapacity, plan.FillDisk, plan.FreeDisk,
}

// Lull is how the ring settled in a time without churn.
type Lull struct {
	FromS float64 `json:"from_s"`
	ToS   float64 `json:"to_s"`
	// SettleS is when the last arc stopped being unsettled, counted from FromS. LastUnsettledS also counts
	// nearer peers that rightly had no vote. Both are nil if the run ended too soon to tell.
	SettleS          *float64   `json:"settle_s"`
	LastUnsettledS   *float64   `json:"last_unsettled_s"`
	SlowCopies       []SlowCopy `json:"slow_copies,omitzero"`
	MaxCohortChanges int        `json:"max_cohort_changes"`
	Settles          Promise    `json:"settles"`
	// WholeS is when the last of the SeatedCopies stopped holding a seat without a vote, counted from FromS.
	SeatedCopies []SeatedCopy `json:"seated_copies,omitzero"`
	WholeS       float64      `json:"whole_s,omitzero"`

	span span
}

// whole reports whether the lull lasts long enough for an arc to be late.
func (l *Lull) whole() bool { return l.span.to-l.span.from >= settleLimit }

// findLulls gives those that outlast the limit, and the last however short it is.
func (w *world) findLulls() (lulls []Lull) {
	if len(w.Samples) == 0 {
		return nil
	}
	end := w.Samples[len(w.Samples)-1].At
	for i, from := range w.timeline.churn {
		to, last := end, i+1 == len(w.timeline.churn)
		if !last {
			to = min(end, w.timeline.churn[i+1]-1)
		}
		lull := Lull{FromS: from.Seconds(), ToS: to.Round(time.Millisecond).Seconds(), Settles: Promise{Unit: "arcs"}, span: span{from, to}}
		if lull.whole() || last && from < to {
			lulls = append(lulls, lull)
		}
	}
	return lulls
}
