package check

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/record"
	"github.com/lanternfield/ringcohort/internal/txn"
)

// addExpiries gives each value with a ttl a delete of its own, of unknown outcome, which begins as
// early as the value may go. The other checks then find a key that goes too soon, or comes back.
func (h *history) addExpiries(k *keyHistory) {
	facets := slices.Clip(k.facets)
	for _, put := range facets {
		if !put.possible() || !put.does("put") {
			continue
		}
		ttl := put.steps[len(put.steps)-1].TTL
		from := put.start + max(ttl-txn.MaxEarly, 0)
		if ttl == 0 || !mayBeMissed(put, from, facets) {
			continue
		}
		call := &record.Op{
			App: put.App, Request: put.Request, Phase: put.Phase, Class: record.Write, Start: from, End: from, Outcome: record.Abandoned,
			Steps: []record.Step{{Kind: "delete", Key: k.Key, Item: uint64(put.token())}},
		}
		r := &request{Op: call, fate: doubtful, start: from, end: never, index: len(h.requests), expiryOf: put}
		h.requests = append(h.requests, r)
		h.divide(r)
	}
}

// mayBeMissed reports whether any request may have found a value gone before another took its place. Other expiries would only slow the searches.
func mayBeMissed(put *facet, from time.Duration, facets []*facet) bool {
	replaced := never
	for _, f := range facets {
		if f.changes && f.applied() && f.start > put.end {
			replaced = min(replaced, f.end)
		}
	}
	return from <= replaced && slices.ContainsFunc(facets, func(f *facet) bool {
		missed := len(f.checks) > 0 || len(f.results) > 0 && !f.results[0].Found
		return missed && f.end >= from && f.start <= replaced
	})
}

// checkExpiry requires that no read finds a value once its ttl has run out by every clock. A read that begins so late is one case.
func (w *world) checkExpiry(h *history, p *Promise) {
	for _, k := range h.keys {
		oldest := never
		for _, put := range k.facets {
			if !put.applied() || !put.does("put") || put.steps[len(put.steps)-1].TTL == 0 {
				continue
			}
			ends := put.known() + put.steps[len(put.steps)-1].TTL
			oldest = min(oldest, ends)
			for _, seen := range put.sightings() {
				if late := seen.by.start - ends; late > 0 && late > w.lateness(k, span{put.start, seen.by.end}) {
					p.fail("%v: %v found what %v wrote, %v after its ttl ran out", k, seen.by, put, late)
				}
			}
		}
		for _, f := range k.facets {
			if f.start > oldest && len(f.results) > 0 && !f.results[0].Found {
				p.pass()
			}
		}
	}
}

// lateness is how long a key may outlive its ttl: by as much as its voters' clocks differed, once as it was written and once as it
// was read, or by all that they accept if one lied.
func (w *world) lateness(k *keyHistory, during span) time.Duration {
	s := w.atlas.of(k.Position)
	if s == nil {
		return never
	}
	slowest, fastest, first := never, -never, s.at(during.from)
	for _, c := range s.cohorts {
		if c != first && (compareCohorts(c, first) < 0 || c.rumoured > during.to+w.Scenario.Record.StatusEvery.Duration) {
			continue
		}
		for _, peer := range c.voters {
			if w.timeline.suspect[peer].touch(during) {
				return 2 * txn.MaxSkew
			}
			steps, offset := w.timeline.clockSteps[peer], w.plan.Members[peer].ClockOffset
			slowest, fastest = min(slowest, offset+time.Duration(steps.low)), max(fastest, offset+time.Duration(steps.high))
		}
	}
	return 2*(fastest-slowest+txn.ClockGrain) + finishTime + grace(w.Runner)
}
