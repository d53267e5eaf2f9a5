package check

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/record"
)

// faultLag allows for a real kill or cut taking effect a little before or after it is noted.
const faultLag = 100 * time.Millisecond

// reconnectLag allows for the links that a cut broke to be dialled again.
const reconnectLag = 2 * time.Second

// checkMinority finds the requests that had no super-majority within reach, from their first
// sending to their end, and requires that none was answered.
func (w *world) checkMinority(h *history, p *Promise) {
	for _, r := range h.requests {
		for _, call := range r.calls {
			margin := faultLag + w.ClockError
			during := span{r.calls[0].Start - margin, call.End + margin}
			out := func(f *facet) bool { return w.outOfReach(f.key, call.Client(), during) }
			switch i := slices.IndexFunc(r.facets, out); {
			case i < 0 || call.Outcome == record.Abandoned:
			case !call.Outcome.Answered():
				p.pass()
			case call.Outcome == record.OK || !slices.ContainsFunc(r.facets, func(f *facet) bool { return !out(f) }):
				// One arc alone can fail a check.
				p.fail("%v was answered while no super-majority of %v was within its reach", r, r.facets[i].key)
			}
		}
	}
}

// outOfReach gives the benefit of the doubt to every cohort that may have held the key meanwhile.
func (w *world) outOfReach(k *keyHistory, client int, during span) bool {
	s := w.atlas.of(k.Position)
	if s == nil || during.from < 0 {
		return false
	}
	first, last := s.at(during.from), s.at(during.to+2*w.Scenario.Record.StatusEvery.Duration)
	cohorts := s.cohorts[slices.Index(s.cohorts, first) : slices.Index(s.cohorts, last)+1]
	unreported := last.epoch-first.epoch >= uint64(len(cohorts))
	return !unreported && !slices.ContainsFunc(cohorts, func(c *cohort) bool {
		return c.hasQuorum(func(peer int) bool { return w.timeline.beyond(peer, client, during) })
	})
}

// checkHandoffs requires each arc to have one line of cohorts, each begun at a time when a
// super-majority of the one before could talk. Otherwise a minority could call itself the cohort.
func (w *world) checkHandoffs(p *Promise, _ *Verdict) {
	judged := map[[2]*cohort]bool{}
	for _, s := range w.atlas.successions {
		for i, next := range s.cohorts[1:] {
			old := s.cohorts[i]
			if judged[[2]*cohort{old, next}] {
				continue
			}
			judged[[2]*cohort{old, next}] = true
			switch {
			case compareCohorts(old, next) == 0:
				p.fail("%v has two cohorts", next)
			case old.generation != next.generation || old.epoch+1 != next.epoch:
				p.skip()
			case !slices.ContainsFunc(w.births(old, next), func(by time.Duration) bool { return w.couldHandOver(old, by) }):
				p.fail("%v began at %v, when no super-majority of the cohort before could talk", next, next.seen)
			default:
				p.pass()
			}
		}
	}
}

// births are the times by which a cohort may have been signed: when it was first reported, by a liar
// too, or when a voter stopped that then came back with the votes in hand. A cut between voters that has
// just healed may have held back the last vote too, when the others were cast before another cut began.
func (w *world) births(old, next *cohort) []time.Duration {
	times := []time.Duration{next.seen, next.rumoured}
	for _, peer := range old.voters {
		for _, down := range w.timeline.down[peer] {
			if down.to <= next.seen && down.to >= next.seen-w.Scenario.Record.StatusEvery.Duration {
				times = append(times, down.from)
			}
		}
	}
	for _, healed := range w.timeline.cuts {
		parted := slices.ContainsFunc(old.voters, func(peer int) bool { return healed.peers[peer] != healed.peers[old.voters[0]] })
		if !parted || healed.to > next.seen || healed.to < next.seen-w.Scenario.Record.StatusEvery.Duration-reconnectLag {
			continue
		}
		for _, later := range w.timeline.cuts {
			if healed.from < later.from && later.from <= healed.to {
				times = append(times, later.from)
			}
		}
	}
	return times
}

// couldHandOver reports whether a super-majority was running, and on one side of every cut, shortly
// before its successor was first reported.
func (w *world) couldHandOver(c *cohort, by time.Duration) bool {
	during := span{by - 2*w.Scenario.Record.StatusEvery.Duration - w.ClockError, by + faultLag + w.ClockError}
	down := func(peer int) bool { return w.timeline.down[peer].cover(during) }
	return c.hasQuorum(down) && !slices.ContainsFunc(w.timeline.cuts, func(cut *cut) bool {
		return cut.covers(during) &&
			!c.hasQuorum(func(peer int) bool { return down(peer) || cut.peers[peer] }) &&
			!c.hasQuorum(func(peer int) bool { return down(peer) || !cut.peers[peer] })
	})
}
