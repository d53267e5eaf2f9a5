package check

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/anishathalye/porcupine"

	"github.com/lanternfield/ringcohort/internal/lab/record"
	"github.com/lanternfield/ringcohort/internal/lab/scenario"
)

const (
	// porcupineMaxFacets is the longest history that porcupine gets. Its memory is quadratic.
	porcupineMaxFacets = 4096
	// porcupineSteps is its budget for each facet. Past that, the annealer looks for an
	// order, and then versions guide a search.
	porcupineSteps = 64
)

// checkLinearizable looks, for each key, for an order of its requests that keeps to real time and
// gives every answer.
func checkLinearizable(h *history, p *Promise) {
	for _, k := range h.keys {
		facets := k.constraints()
		switch {
		case k.unordered(), !slices.ContainsFunc(facets, func(f *facet) bool { return f.fate != doubtful }):
			continue
		case k.impossible() != "":
			p.fail("%v: %s", k, k.impossible())
			continue
		case !k.Sampled:
			p.skip()
			continue
		}
		switch result, why := h.linearize(k, facets); result {
		case porcupine.Ok:
			p.pass()
		case porcupine.Illegal:
			p.fail("%v: %s", k, why)
		default:
			p.giveUp("%v: no order of its %d requests was found or ruled out; %s", k, len(facets), why)
		}
	}
}

func (h *history) linearize(k *keyHistory, facets []*facet) (result porcupine.CheckResult, why string) {
	if why := outOfOrder(facets); why != "" {
		return porcupine.Illegal, why
	}
	result = porcupine.Unknown
	if len(facets) <= porcupineMaxFacets {
		result = askPorcupine(facets, porcupineSteps*len(facets))
	}
	if result == porcupine.Unknown && k.Kind == scenario.Counter && !h.mayDo(k, scenario.Delete) {
		if why := cmp.Or(vanished(facets), outOfBounds(facets)); why != "" {
			return porcupine.Illegal, why
		}
	}
	if result == porcupine.Ok || result == porcupine.Unknown && h.ordersAlone(k, manyAttempts) {
		return porcupine.Ok, ""
	}
	guided, stuck := searchByVersion(facets)
	if result == porcupine.Unknown {
		result = guided
	}
	return result, fmt.Sprint("no order explains ", stuck)
}

// constraints are the facets that an order of the key must place, or may.
func (k *keyHistory) constraints() []*facet {
	return slices.DeleteFunc(slices.Clone(k.facets), func(f *facet) bool {
		if f.fate == failedCheck {
			// With several suspects, the failure says nothing of any one of them.
			return slices.ContainsFunc(f.facets, func(other *facet) bool { return other != f && other.mayFail() })
		}
		return f.fate != acknowledged && !f.possible()
	})
}

func (f *facet) mayFail() bool {
	for _, check := range f.checks {
		// Only values are ever deleted, and a key's first request is its preload.
		first := f.key.facets[0]
		if !check.Exists || !first.does("add") || !first.applied() || first.end >= f.start {
			return true
		}
	}
	for _, step := range f.steps {
		if step.Floor {
			return true
		}
	}
	return f.does("remove", "replace")
}

// ranked are the facets whose versions are known, in the one order that they can have.
func ranked(facets []*facet) []*facet {
	chain := slices.DeleteFunc(slices.Clone(facets), func(f *facet) bool { return f.rank() == 0 })
	slices.SortStableFunc(chain, func(a, b *facet) int { return cmp.Or(cmp.Compare(a.rank(), b.rank()), cmp.Compare(a.start, b.start)) })
	return chain
}

// outOfOrder finds stale reads and lost updates with no search.
func outOfOrder(facets []*facet) string {
	var latest *facet
	for _, f := range ranked(facets) {
		if latest != nil && f.end < latest.start {
			return fmt.Sprintf("%v had version %d, and began after %v had %d", latest, latest.stamp, f, f.stamp)
		}
		if latest == nil || f.start > latest.start {
			latest = f
		}
	}
	return ""
}

// impossible finds an answer that is wrong in every order, so it needs neither a search nor the key's whole history.
func (k *keyHistory) impossible() string {
	for _, f := range k.facets {
		for i, result := range f.results {
			if kind := f.steps[i].Kind; !result.Found && (kind == "put" || kind == "add" || kind == "append") {
				return fmt.Sprintf("%v was told that the key which it wrote does not exist", f)
			}
		}
	}
	return ""
}

// vanished finds, with no search, an answer that misses a key which nothing deletes.
func vanished(facets []*facet) string {
	made := never
	for _, f := range facets {
		if f.changes && f.applied() {
			made = min(made, f.end)
		}
	}
	for _, f := range facets {
		if f.start > made && slices.ContainsFunc(f.results, func(r *record.Result) bool { return !r.Found }) {
			return fmt.Sprintf("%v found no key, and began after one was made", f)
		}
	}
	return ""
}

// outOfBounds finds, with no search, a balance that no choice of the adds in flight can give.
func outOfBounds(facets []*facet) string {
	p, ledgers := &Promise{}, map[*keyHistory]*ledger{}
	for _, f := range facets {
		if !f.plainRead() {
			continue
		}
		if checkAudit(f.request, ledgers, p); p.Violations > 0 {
			return p.Examples[0]
		}
	}
	return ""
}

func askPorcupine(facets []*facet, steps int) porcupine.CheckResult {
	operations := make([]porcupine.Operation, len(facets))
	for i, f := range facets {
		operations[i] = porcupine.Operation{Input: f, Call: int64(f.start), Return: int64(f.end)}
	}
	return runPorcupine(operations, steps, state.after, func(s state) contents { return s.contents })
}
