package check

import (
	"hash/maphash"

	"github.com/tidwall/btree"

	"github.com/lanternfield/ringcohort/internal/lab/record"
	"github.com/lanternfield/ringcohort/internal/lab/scenario"
)

// state is one key of a store that does one thing at a time. It is the specification.
type state struct {
	contents
	// items is shared between states, and so is copied before a change.
	items *btree.Map[uint64, record.Token]
}

// contents tells states apart.
type contents struct {
	found bool
	// version is only a lower bound, unless exact: not every write tells its client the version.
	version uint64
	exact   bool
	value   record.Token
	// number is a balance, or a list's length.
	number    int64
	itemsHash uint64
}

// noItem is the id that the traffic names while it knows of no item. None ever has it.
const noItem = 1

var hashSeed = maphash.MakeSeed()

// after is the state that follows a facet, and whether its answer is right in this state.
func (s state) after(f *facet) (state, bool) {
	next, ok := s.applying(f)
	if !ok && f.fate == doubtful {
		return s, true
	}
	return next, ok
}

// applying is as after, but takes a doubtful facet to have been applied.
func (s state) applying(f *facet) (state, bool) {
	next, passed, agrees := s.run(f)
	if f.fate == failedCheck {
		return s, !passed
	}
	return next, passed && agrees
}

// run reports whether the facet's conditions passed, and whether its results were the right ones.
func (s state) run(f *facet) (next state, passed, agrees bool) {
	for _, check := range f.checks {
		if absent := !check.Exists && check.Version == 0; s.found == absent {
			return s, false, false
		}
		if check.Version != 0 && (!s.exact || s.version != check.Version) {
			return s, false, false
		}
	}
	agrees = true
	for i, step := range f.steps {
		stamp := f.stamp
		if f.results != nil {
			stamp = f.results[i].Version
		}
		if step.Kind != "get" {
			agrees = agrees && (stamp == 0 || stamp > s.version)
			if !s.write(step, stamp) {
				return s, false, false
			}
		}
		agrees = agrees && (f.results == nil || s.shows(f.key.Kind, step, f.results[i]))
	}
	return s, true, agrees
}

func (s *state) write(step *record.Step, stamp uint64) (passed bool) {
	if step.Kind == "delete" && step.Item != 0 && record.Token(step.Item) != s.value { // another value's expiry
		return false
	}
	if step.Kind == "delete" || step.Kind == "trim" && !s.found {
		*s = state{contents: contents{version: s.version}}
		return true
	}
	s.found, s.version, s.exact = true, max(stamp, s.version+1), stamp != 0
	if step.Kind == "append" && !s.exact {
		s.version = max(s.version, noItem+1)
	}
	switch step.Kind {
	case "put":
		s.value = step.Value
	case "add":
		s.number += step.Amount
		return !step.Floor || s.number >= 0
	default:
		return s.edit(step)
	}
	return true
}

func (s *state) edit(step *record.Step) (passed bool) {
	if s.items == nil {
		s.items = btree.NewMap[uint64, record.Token](8)
	}
	s.items = s.items.Copy()
	count := func(id uint64, token record.Token, sign int64) {
		s.number += sign
		s.itemsHash ^= maphash.Comparable(hashSeed, record.Item{ID: id, Value: token})
	}
	id := s.version
	switch step.Kind {
	case "trim":
		for id, token, ok := s.items.Min(); ok && id <= step.Item; id, token, ok = s.items.Min() {
			s.items.Delete(id)
			count(id, token, -1)
		}
		return true
	case "remove", "replace":
		id = step.Item
		token, ok := s.items.Delete(id)
		if !ok {
			return false
		}
		count(id, token, -1)
	}
	if step.Kind != "remove" {
		s.items.Set(id, step.Value)
		count(id, step.Value, +1)
	}
	return true
}

// shows reports whether a result describes the state, and learns the version from it.
func (s *state) shows(kind scenario.Kind, step *record.Step, got *record.Result) bool {
	switch {
	case got.Found != s.found:
		return false
	case !got.Found || step.Kind == "add" && got.Version == 0: // an add in escrow gives no balance
		return true
	case got.Version < s.version || s.exact && got.Version != s.version || got.Number != s.number:
		return false
	}
	s.version, s.exact = got.Version, true
	switch {
	case step.Kind == "append":
		return got.Item == s.version
	case step.Kind != "get":
		return true
	case kind == scenario.List:
		return s.hasPage(step, got)
	}
	return got.Value == s.value
}

func (s *state) hasPage(step *record.Step, got *record.Result) bool {
	matched, more := 0, false
	s.items.Ascend(step.Item+1, func(id uint64, token record.Token) bool {
		if more = matched == len(got.Items) || got.Items[matched] != (record.Item{ID: id, Value: token}); !more {
			matched++
		}
		return !more
	})
	return matched == len(got.Items) && more == got.More && (step.Limit == 0 || matched <= int(step.Limit))
}
