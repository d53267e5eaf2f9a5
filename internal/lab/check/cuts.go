package check

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/record"
)

// Cut is how the ring served during one partition, and after it.
type Cut struct {
	FromS float64 `json:"from_s"`
	// Servable counts the requests whose keys all had a super-majority on the client's side.
	// Answered is how many of them were.
	Servable int `json:"servable"`
	Answered int `json:"answered"`
	// Owed has the indexes of the servable requests among the record's.
	Owed []int `json:"-"`
	// RecoveredS is how long after the healing the last request to go unanswered ended.
	RecoveredS float64 `json:"recovered_s"`
}

func (w *world) measureCuts() (cuts []Cut) {
	successions := make(map[record.Key]*succession, len(w.Keys))
	for i := range w.Keys {
		successions[w.Keys[i].Key] = w.atlas.of(w.Keys[i].Position)
	}
	for _, c := range w.timeline.cuts {
		if len(c.peers) > 1 {
			cuts = append(cuts, w.measureCut(c, successions))
		}
	}
	return cuts
}

func (w *world) measureCut(c *cut, successions map[record.Key]*succession) Cut {
	figures, nextFault := Cut{FromS: c.from.Seconds()}, never
	for _, e := range w.Events {
		if e.At > c.to && e.Fault >= 0 {
			nextFault = min(nextFault, e.At)
		}
	}
	for i := range w.Ops {
		op := &w.Ops[i]
		during := span{op.Start, op.End}
		out := func(step record.Step) bool {
			s := successions[step.Key]
			return s == nil || !s.at(op.Start).hasQuorum(func(peer int) bool { return w.timeline.absent(peer, op.Client(), during) })
		}
		switch {
		case op.Phase != record.Traffic || op.Resent || op.Outcome == record.Abandoned:
		case c.covers(during) && !slices.ContainsFunc(op.Steps, out):
			figures.Owed = append(figures.Owed, i)
			if figures.Servable++; op.Outcome.Answered() {
				figures.Answered++
			}
		case op.End > c.to && op.End < nextFault && !op.Outcome.Answered():
			figures.RecoveredS = max(figures.RecoveredS, (op.End - c.to).Round(time.Millisecond).Seconds())
		}
	}
	return figures
}
