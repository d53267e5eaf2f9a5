package check

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/record"
	"github.com/lanternfield/ringcohort/internal/ring"
)

// bounceLimit is the share of the stored bytes that may bounce in a run.
const bounceLimit = 0.01

// stay is a peer's time with an arc.
type stay struct {
	arc ring.Arc
	// seen is its latest sample with the arc, and over whether one has lacked it since.
	seen time.Duration
	over bool
	// bouncing is whether the arc is being copied back.
	bouncing bool
}

// refillLimit is how long the ring may take to fill the place of a holder that has gone.
const refillLimit = 5 * time.Minute

// vacancy is a holder's going for good.
type vacancy struct {
	arc ring.Arc
	at  time.Duration
	// filled has the parts of the arc whose return it has excused.
	filled []ring.Arc
}

// fill lets a vacancy excuse one peer's return to an arc.
func fill(vacancies []vacancy, arc ring.Arc, during span) bool {
	i := slices.IndexFunc(vacancies, func(v vacancy) bool {
		return v.arc.Overlaps(arc) && during.overlaps(span{v.at, v.at}) && !slices.ContainsFunc(v.filled, arc.Overlaps)
	})
	if i >= 0 {
		vacancies[i].filled = append(vacancies[i].filled, arc)
	}
	return i >= 0
}

func (w *world) vacancies() (found []vacancy) {
	last := make([]*record.Sample, len(w.plan.Members))
	for i := range w.Samples {
		if sample := &w.Samples[i]; !sample.Leaving {
			last[sample.Peer] = sample
		}
	}
	for peer, sample := range last {
		if sample != nil && w.timeline.gone[peer].touch(span{never, never}) {
			for _, held := range sample.Arcs {
				found = append(found, vacancy{arc: held.Arc, at: sample.At})
			}
		}
	}
	return found
}

// checkBounces totals the bytes. A peer's copies have bounced while it fetches an arc that it held
// earlier and gave up, unless it has been away in between or takes the place that another holder left.
func (w *world) checkBounces(p *Promise, v *Verdict) {
	stays, stored := make([][]stay, len(w.plan.Members)), make([]uint64, len(w.plan.Members))
	vacancies := w.vacancies()
	w.Strides(func(before, now *record.Sample) {
		var bouncing bool
		moved := now.HandoffBytesIn - before.HandoffBytesIn
		stays[now.Peer], bouncing = w.follow(stays[now.Peer], now, vacancies)
		if v.MovedBytes += moved; bouncing {
			v.BouncedBytes += moved
		}
		if stored[now.Peer] = now.StoredBytes; w.plan.DeclaredBytes() > 0 {
			stored[now.Peer] = w.heldBytes(now)
		}
	})
	for peer, bytes := range stored {
		if !w.timeline.gone[peer].touch(span{never, never}) {
			v.StoredBytes += bytes
		}
	}
	switch {
	case float64(v.BouncedBytes) > bounceLimit*float64(v.StoredBytes):
		p.fail("%d bytes went back to peers that had given them up, and %d are stored", v.BouncedBytes, v.StoredBytes)
	case w.timeline.quiet != -never && v.StoredBytes > 0:
		p.pass()
	}
}

func (w *world) follow(stays []stay, now *record.Sample, vacancies []vacancy) (_ []stay, bouncing bool) {
	for i := range stays {
		s := &stays[i]
		j := slices.IndexFunc(now.Arcs, func(held record.Holding) bool { return held.Arc.Overlaps(s.arc) })
		if j < 0 {
			s.over, s.bouncing = true, false
			continue
		}
		s.bouncing = s.bouncing || s.over && !w.timeline.absent(now.Peer, -1, span{s.seen - settleLimit, now.At}) &&
			!fill(vacancies, s.arc, span{s.seen - refillLimit, now.At})
		bouncing = bouncing || s.bouncing
		s.seen, s.over, s.bouncing = now.At, false, s.bouncing && now.Arcs[j].Copying
	}
	for _, held := range now.Arcs {
		if !held.Copying && !slices.ContainsFunc(stays, func(s stay) bool { return s.arc == held.Arc }) {
			// After a split, the halves are followed and not the whole.
			stays = slices.DeleteFunc(stays, func(s stay) bool { return s.arc.Covers(held.Arc) })
			stays = append(stays, stay{arc: held.Arc, seen: now.At})
		}
	}
	return stays, bouncing
}
