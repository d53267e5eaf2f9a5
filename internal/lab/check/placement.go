package check

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/lab/record"
	"github.com/lanternfield/ringcohort/internal/placement"
)

// Placement is what a run did to the offers, the arcs and their holders. These are figures and not
// promises, since what they should be depends on the scenario.
type Placement struct {
	// LeaversBytes is what the peers that never came back held, and JoinersBytes what newcomers
	// hold at the end.
	LeaversBytes uint64 `json:"leavers_bytes"`
	JoinersBytes uint64 `json:"joiners_bytes"`
	// Accounted is the same with declared bytes.
	Accounted Accounted `json:"accounted"`
	// Arcs counts those at the end. ShortArcs lack a holder, though a peer offers and has room.
	Arcs      int `json:"arcs"`
	ShortArcs int `json:"short_arcs"`
	Splits    int `json:"splits"`
	// RestlessArcs changed voters more than twice in the whole run.
	RestlessArcs int `json:"arcs_changed_over_twice"`
	// A newcomer's first correction of its offer is not counted as a change of reach.
	ReachChanges    int `json:"reach_changes"`
	MaxReachChanges int `json:"max_reach_changes"`
	// OverBudget counts the peers that store more than their budget at the end.
	OverBudget int `json:"peers_over_budget"`
	// SizeErrorP99 is the relative error of the running peers' estimates at the end.
	SizeErrorP99 float64 `json:"size_error_p99"`
}

// Accounted counts whole copies of arcs at their certified size, declared bytes included. Moved is
// all that copies fetched, so it counts a repeated copy again and a catch-up at what it cost.
type Accounted struct {
	Stored  uint64 `json:"stored_bytes"`
	Moved   uint64 `json:"moved_bytes"`
	Leavers uint64 `json:"leavers_bytes"`
	Joiners uint64 `json:"joiners_bytes"`
}

// heldBytes is what a peer really stores of the arcs that it has a whole copy of.
func (w *world) heldBytes(sample *record.Sample) (bytes uint64) {
	for _, held := range sample.Arcs {
		if declared := w.plan.DeclaredBytes() >> held.Arc.Depth; held.Bytes >= declared {
			held.Bytes -= declared
		}
		if !held.Copying {
			bytes += held.Bytes
		}
	}
	return bytes
}

// storedBytes leaves out declared bytes.
func (w *world) storedBytes(sample *record.Sample) uint64 {
	if w.plan.DeclaredBytes() > 0 {
		return w.heldBytes(sample)
	}
	return sample.StoredBytes
}

func (w *world) measurePlacement(moved uint64) (p Placement) {
	p.Accounted.Moved = moved
	r, changes := w.replay(), make([]int, len(w.plan.Members))
	r.advance(never, func(before, now *record.Sample) {
		if before == nil {
			return
		}
		if before.SizeEstimate > 0 && before.Reach != now.Reach && (before.Reach < 1 || w.plan.Members[now.Peer].Founder) {
			changes[now.Peer]++
			p.ReachChanges++
		}
	})
	p.MaxReachChanges = slices.Max(changes)
	var estimates []float64
	for peer, sample := range r.latest {
		if sample == nil {
			continue
		}
		if w.timeline.gone[peer].touch(span{never, never}) {
			p.LeaversBytes += w.heldBytes(w.lastSampleBeforeGoing(sample))
			p.Accounted.Leavers += w.lastSampleBeforeGoing(sample).WholeBytes()
			r.latest[peer] = nil
			continue
		}
		p.Accounted.Stored += sample.WholeBytes()
		if !w.plan.Members[peer].Founder {
			p.Accounted.Joiners += sample.WholeBytes()
			p.JoinersBytes += w.heldBytes(sample)
		}
		if sample.StoredBytes > r.capacities[peer] {
			p.OverBudget++
		}
		estimates = append(estimates, sample.SizeEstimate)
	}
	for i, estimate := range estimates {
		ratio := estimate / float64(len(estimates))
		estimates[i] = max(ratio-1, 1-ratio)
	}
	if slices.Sort(estimates); len(estimates) > 0 {
		p.SizeErrorP99 = estimates[len(estimates)*99/100]
	}
	r.measureArcs(&p)
	return p
}

// lastSampleBeforeGoing looks behind the samples of a peer that was handing its arcs over.
func (w *world) lastSampleBeforeGoing(last *record.Sample) *record.Sample {
	if last.Leaving {
		for i := range slices.Backward(w.Samples) {
			if sample := &w.Samples[i]; sample.Peer == last.Peer && !sample.Leaving {
				return sample
			}
		}
	}
	return last
}

func (r *replay) measureArcs(p *Placement) {
	holders := map[*cohort]int{}
	for _, sample := range r.latest {
		for i := 0; sample != nil && i < len(sample.Arcs); i++ {
			if held := &sample.Arcs[i]; held.Placed() {
				holders[r.atlas.byID[held.Cohort]]++
			}
		}
	}
	founded := map[*cohort]bool{}
	for _, s := range r.atlas.successions {
		founded[s.cohorts[0]] = true
		if s.changes(always) > changeLimit {
			p.RestlessArcs++
		}
		c, willing := s.at(never), 0
		for peer := range outward(r.byPosition, c.arc.Centre()) {
			if sample := r.latest[peer.Index]; sample != nil && offers(peer, sample.Reach, c.arc.Centre()) && r.hasRoom(sample, c) {
				willing++
			}
			if willing == placement.Floor(r.plan.Settings()) {
				break
			}
		}
		if holders[c] < willing {
			p.ShortArcs++
		}
	}
	p.Arcs = len(r.atlas.successions)
	p.Splits = p.Arcs - len(founded)
}
