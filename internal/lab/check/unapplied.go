package check

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/lab/scenario"
)

// checkUnapplied looks for traces of writes whose clients were told that nothing had changed.
func checkUnapplied(h *history, p *Promise) {
	offBalance := map[*keyHistory]bool{}
	for _, k := range h.keys {
		offBalance[k] = k.Kind == scenario.Counter && k.Sampled && k.readBack() && !k.balanceBounds().has(k.final().Number)
	}
	seen := func(f *facet) bool { return len(f.sightings()) > 0 }
	for _, r := range h.requests {
		if !r.writes() || r.fate != refused && r.fate != failedCheck {
			continue
		}
		switch {
		case slices.ContainsFunc(r.facets, seen):
			p.fail("what %v wrote was read", r)
		case r.fate == failedCheck:
			// These are common, and would pass the promise off as tested in a run with no refusal.
		case !slices.ContainsFunc(r.facets, func(f *facet) bool { return !offBalance[f.key] }):
			p.fail("every account of %v ended with a balance that the other requests do not explain", r)
		case slices.ContainsFunc(r.facets, func(f *facet) bool { return f.key.readBack() }):
			p.pass()
		default:
			p.skip()
		}
	}
}
