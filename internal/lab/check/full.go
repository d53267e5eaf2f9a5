package check

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/record"
)

// shortageLasts is how long a voter's word that it has no room may stand.
const shortageLasts = time.Minute

// findShortages gives the times at which each peer was short of room.
func (w *world) findShortages() []spans {
	short, r, every := make([]spans, len(w.Peers)), w.replay(), w.Scenario.Record.StatusEvery.Duration
	for now := time.Duration(0); len(r.samples) > 0; now += every {
		r.advance(now, nil)
		for peer, sample := range r.latest {
			if sample != nil && r.shortOfRoom(sample) {
				short[peer].begin(now - 2*every)
			} else {
				short[peer].end(now)
			}
		}
	}
	return short
}

// shortOfRoom reports whether a peer has filled pressureShare of its budget, or an arc that much of its even part, past which
// room is kept for the others. A voter may refuse only at 95%, and the difference allows for what comes between two samples.
func (r *replay) shortOfRoom(sample *record.Sample) bool {
	limit, width := pressureShare*float64(r.capacities[sample.Peer]), 0.0
	for _, held := range sample.Arcs {
		width += held.Arc.Share()
	}
	return float64(sample.StoredBytes) > limit ||
		slices.ContainsFunc(sample.Arcs, func(held record.Holding) bool { return float64(held.Bytes) > limit*held.Arc.Share()/width })
}

// checkFull requires a refusal for lack of room to come from an arc in which more than f voters lately had none, or lied.
// The lab's apps have no quotas.
func (w *world) checkFull(h *history, p *Promise) {
	for _, r := range h.requests {
		for _, call := range r.calls {
			during := span{r.calls[0].Start - shortageLasts, call.End}
			switch {
			case call.Outcome.Answered() && r.writes():
				p.pass()
			case call.Outcome != record.Full:
			case slices.ContainsFunc(r.facets, func(f *facet) bool { return w.lackedRoom(f.key, during) }):
				p.pass()
			case call.Phase == record.Preload: // there are no samples yet
				p.skip()
			default:
				p.fail("%v was refused as full, though its voters had room: %s", r, call.Message)
			}
		}
	}
}

func (w *world) lackedRoom(k *keyHistory, during span) bool {
	s := w.atlas.of(k.Position)
	if s == nil {
		return true
	}
	short := func(peer int) bool { return w.shortages[peer].touch(during) || w.timeline.suspect[peer].touch(during) }
	first := s.at(during.from)
	return slices.ContainsFunc(s.cohorts, func(c *cohort) bool {
		return compareCohorts(first, c) <= 0 && c.rumoured <= during.to+w.Scenario.Record.StatusEvery.Duration && !c.hasQuorum(short)
	})
}
