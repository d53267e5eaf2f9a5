package check

import (
	"cmp"
	"hash/maphash"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// A search of several keys at once takes at most this many of them, and this many steps.
const (
	jointKeys  = 6
	jointSteps = 1_000_000
)

// around gives a facet's key, and the keys that transactions tie to it nearest in time to the facet.
func around(wrong *facet) []*keyHistory {
	keys := []*keyHistory{wrong.key}
	distance := func(f *facet) time.Duration { return (f.start - wrong.start).Abs() }
	for i := 0; i < len(keys); i++ {
		for _, f := range slices.SortedStableFunc(slices.Values(keys[i].constraints()), func(a, b *facet) int { return cmp.Compare(distance(a), distance(b)) }) {
			for _, other := range f.facets {
				if len(keys) < jointKeys && other.key.Sampled && !other.key.unordered() && !slices.Contains(keys, other.key) {
					keys = append(keys, other.key)
				}
			}
		}
	}
	return keys
}

// searchJointly is a full search for one order that gives the answers of some keys. If there is none,
// there is none with the other keys either.
func searchJointly(keys []*keyHistory) porcupine.CheckResult {
	var operations []porcupine.Operation
	parts := map[*request]*[jointKeys]*facet{}
	for i, k := range keys {
		for _, f := range k.constraints() {
			if parts[f.request] == nil {
				parts[f.request] = new([jointKeys]*facet)
				operations = append(operations, porcupine.Operation{Input: parts[f.request], Call: int64(f.start), Return: int64(f.end)})
			}
			parts[f.request][i] = f
		}
	}
	if len(operations) > porcupineMaxFacets {
		return porcupine.Unknown
	}
	step := func(s [jointKeys]state, facets *[jointKeys]*facet) ([jointKeys]state, bool) {
		next := s
		for i, f := range facets {
			if f == nil {
				continue
			}
			var ok bool
			if next[i], ok = s[i].applying(f); !ok {
				return s, f.fate == doubtful
			}
		}
		return next, true
	}
	identify := func(s [jointKeys]state) (id [jointKeys]contents) {
		for i := range s {
			id[i] = s[i].contents
		}
		return id
	}
	return runPorcupine(operations, jointSteps, step, identify)
}

// runPorcupine searches from the zero state, for a bounded number of steps.
func runPorcupine[S, I any, ID comparable](operations []porcupine.Operation, steps int, step func(S, I) (S, bool), identify func(S) ID) porcupine.CheckResult {
	model := porcupine.Model{
		Init: func() any { return *new(S) },
		Step: func(s, input, _ any) (bool, any) {
			if steps--; steps < 0 {
				return false, s // refusing every step ends the search
			}
			next, ok := step(s.(S), input.(I))
			return ok, next
		},
		Equal: func(a, b any) bool { return identify(a.(S)) == identify(b.(S)) },
		Hash:  func(s any) uint64 { return maphash.Comparable(hashSeed, identify(s.(S))) },
	}
	switch {
	case porcupine.CheckOperations(model, operations):
		return porcupine.Ok
	case steps < 0:
		return porcupine.Unknown
	}
	return porcupine.Illegal
}
