package check

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/plan"
	"github.com/lanternfield/ringcohort/internal/lab/record"
	"github.com/lanternfield/ringcohort/internal/ring"
)

// acceptShare is how much of its budget a peer fills by taking on arcs.
const acceptShare = 0.8

// replay is each peer's latest sample and budget, at a time that only advances.
type replay struct {
	*world
	now        time.Duration
	latest     []*record.Sample
	capacities []uint64
	// samples and events are those still to come.
	samples []record.Sample
	events  []plan.Event
}

func (w *world) replay() *replay {
	r := &replay{world: w, latest: make([]*record.Sample, len(w.plan.Members)), samples: w.Samples, events: w.Events}
	for _, member := range w.plan.Members {
		r.capacities = append(r.capacities, member.Capacity)
	}
	return r
}

// advance shows visit, unless it is nil, each sample with the peer's one before, which may be nil.
func (r *replay) advance(to time.Duration, visit func(before, now *record.Sample)) {
	for ; len(r.samples) > 0 && r.samples[0].At <= to; r.samples = r.samples[1:] {
		sample := &r.samples[0]
		if visit != nil {
			r.now = sample.At
			visit(r.latest[sample.Peer], sample)
		}
		r.latest[sample.Peer] = sample
	}
	for ; len(r.events) > 0 && r.events[0].At <= to; r.events = r.events[1:] {
		if event := &r.events[0]; event.Action == plan.SetCapacity {
			r.capacities[event.Peer] = event.Capacity
		}
	}
	r.now = to
}

func (r *replay) absent(peer int) bool {
	return r.latest[peer] == nil || r.timeline.absent(peer, nobody, span{r.now, r.now})
}

func (r *replay) suspect(peer int) bool { return r.timeline.suspect[peer].touch(span{r.now, r.now}) }

func (r *replay) unreliable(peer int) bool { return r.absent(peer) || r.suspect(peer) }

// hasRoom reports whether a peer holds an arc already, or its budget would take it. Spares must give way,
// and an arc that it is copying needs room for the whole.
func (r *replay) hasRoom(sample *record.Sample, c *cohort) bool {
	stored := sample.StoredBytes
	if slices.ContainsFunc(sample.Arcs, func(held record.Holding) bool { return held.Role == record.Spare }) {
		stored = 0
		for _, held := range sample.Arcs {
			stored += held.Bytes
		}
	}
	for _, held := range sample.Arcs {
		if whole := r.atlas.byID[held.Cohort]; held.Copying && whole != nil {
			stored += whole.bytes - min(held.Bytes, whole.bytes)
		}
	}
	return holdingOf(sample, c.arc) != nil || float64(stored+c.bytes) <= acceptShare*float64(r.capacities[sample.Peer])
}

// holdingOf is what a sample, which may be nil, has of any part of an arc.
func holdingOf(sample *record.Sample, arc ring.Arc) *record.Holding {
	if sample == nil {
		return nil
	}
	i := slices.IndexFunc(sample.Arcs, func(held record.Holding) bool { return held.Arc.Overlaps(arc) })
	if i < 0 {
		return nil
	}
	return &sample.Arcs[i]
}
