package check

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/lab/record"
)

// checkOnce requires every answer to a write to be the same, and what it wrote to be seen under
// one version or item id. A second add shows in the balance instead.
func checkOnce(h *history, p *Promise) {
	for _, r := range h.requests {
		if !r.writes() {
			continue
		}
		differs := func(call *record.Op) bool {
			return call.Outcome.Answered() && (call.Outcome != r.Outcome || !slices.EqualFunc(call.Results, r.Results, sameResult))
		}
		switch {
		case slices.ContainsFunc(r.calls, differs):
			p.fail("%v got another answer when it was sent again", r)
		case slices.ContainsFunc(r.facets, seenTwice):
			p.fail("what %v wrote was seen under two versions or item ids", r)
		case len(r.calls) > 1 && r.fate > doubtful:
			p.pass()
		case len(r.calls) > 1:
			p.skip()
		}
	}
}

// sameResult lets an add's result lack its balance.
func sameResult(a, b record.Result) bool {
	return a.Found == b.Found && a.Value == b.Value && a.Item == b.Item &&
		(a.Version == 0 || b.Version == 0 || a.Version == b.Version && a.Number == b.Number)
}

func seenTwice(f *facet) bool {
	stamp := f.stamp
	if f.does("replace") {
		stamp = f.steps[0].Item
	}
	return f.applied() && slices.ContainsFunc(f.sightings(), func(s sighting) bool { return s.stamp != stamp })
}
