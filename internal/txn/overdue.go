package txn

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Overdue keys that no transaction meets are deleted by chores. A chore's op names a run of spaceExpiry, by its first
// key and its length, so a block of a hundred bytes deletes thousands of keys. That space is in order of position, as
// all state must be for splits, and so finding the runs is left to one voter, outside the blocks.

const (
	// RunSteps is the most keys that one chore looks at. That many small ones are half of a block's work.
	RunSteps    = 2048
	gentleSteps = RunSteps / 8
	// runGap is how many live keys a run passes over, sooner than end.
	runGap = 16
)

func isExpiryKey(arc ring.Arc, key []byte) bool {
	return len(key) == prefixBytes+3*idBytes && key[0] == 'd' && space(key[1]) == spaceExpiry && arc.Contains(positionOf(key))
}

// dueCell loads the key of a record in spaceExpiry, and reports whether this block can see to it.
func (b *block) dueCell(state kv.Reader, key []byte) (cell, bool) {
	c := cell{name: nameOf(key), at: positionOf(key), key: spaceHead.twin(key)}
	c.load(state)
	return c, expiryOfHead(&c.head).due(b.Clocks) && len(c.head.Locks) == 0 && !b.pinHolds(idOf(key, 0))
}

// lapseRuns sees to the due keys in the runs that a chore names.
func (b *block) lapseRuns(chore *wire.Txn) {
	left, start := RunSteps, b.layer.work
	for i := 0; i < len(chore.Ops) && left > 0 && !b.cutShort(start); i++ {
		op := &chore.Ops[i]
		if !isExpiryKey(b.Arc, op.Label) {
			continue
		}
		b.dated = true
		var due [][]byte
		note := func(key, value []byte) bool {
			if left--; value != nil && isExpiryKey(b.Arc, key) && decodeExpiry(value).due(b.Clocks) {
				due = append(due, key)
			}
			return true
		}
		if op.Limit == 1 { // each get has such a run, and a scan would pass over all that has lapsed after it
			note(op.Label, b.layer.Get(op.Label))
		} else {
			scanSome(&b.layer, spaceExpiry.from(b.Arc, op.Label), int(min(op.Limit, uint32(left))), note)
		}
		for j := 0; j < len(due) && !b.cutShort(start); j++ {
			if c, ok := b.dueCell(&b.layer, due[j]); ok {
				b.lapse(&c)
			}
		}
	}
}

// Overdue has the runs that reads wait for: each one's length, by its first key.
type Overdue map[string]uint32

// waitsToLapse reports whether a key must be seen to before a query is answered, and notes a run that begins with it.
// A locked or held key has not expired yet, and a pinned state never changes.
func (v *View) waitsToLapse(state kv.Reader, key []byte, head *wire.Head, run uint32) bool {
	if _, past := state.(pinned); past || !expiryOfHead(head).due(v.At.Clocks) || len(head.Locks) > 0 {
		return false
	}
	if slices.ContainsFunc(loadPins(state, v.At.Arc, idOf(key, 0)).List, v.holds) {
		return false
	}
	v.Overdue.add(string(expiryKey(key)), run)
	return true
}

// stillLapsing looks only at the first key left where the last try stopped. To begin each try afresh would
// have the store step over all that has been deleted so far.
func (v *View) stillLapsing(state kv.Reader, app wire.ID, op *wire.Op) bool {
	if v.Lapsing == nil {
		return false
	}
	rest := kv.Range{Start: v.Lapsing, End: keysAfter(v.At.Arc, app, op).End}
	v.Lapsing = nil
	state.Scan(rest, func(key, value []byte) bool {
		if idOf(key, 0) == app && v.waitsToLapse(state, key, decodeHead(value), RunSteps) {
			v.Lapsing = key
		}
		return false
	})
	return v.Lapsing != nil
}

func (o *Overdue) add(first string, run uint32) {
	if *o == nil {
		*o = Overdue{}
	}
	(*o)[first] = max((*o)[first], run)
}

// Add takes in more runs.
func (o *Overdue) Add(runs Overdue) {
	for first, run := range runs {
		o.add(first, run)
	}
}

// Ops are those of a chore that sees to the runs whose first keys are wanted, or to as many as it can.
func (o *Overdue) Ops(wanted func(first []byte) bool) (ops []wire.Op) {
	for _, first := range slices.Sorted(maps.Keys(*o)) {
		if len(ops) < MaxOps && wanted([]byte(first)) {
			ops = append(ops, wire.Op{Kind: wire.OpForget, Label: []byte(first), Limit: (*o)[first]})
		}
	}
	slices.SortStableFunc(ops, func(a, b wire.Op) int { return int(a.Limit) - int(b.Limit) }) // gets before listings
	return ops
}

// Lapse has the next block see to some runs. Reads that it leaves waiting ask again.
func (p *Pool) Lapse(runs Overdue) { p.overdue.Add(runs) }

// addLapses leaves out the runs that an earlier block has seen to. It comes last, so that no flood of them keeps writes out.
func (p *Pool) addLapses(f *filling) {
	if len(p.overdue) == 0 {
		return
	}
	chore := wire.Txn{Ops: p.overdue.Ops(func(first []byte) bool {
		_, due := f.dueCell(f.layer.Layer, first)
		return due || f.listingDue
	})}
	entry := Unsigned(wire.StepForget, chore)
	if !f.fits(&waiter{}, entry.Msgsize()) {
		return
	}
	if p.overdue = nil; len(chore.Ops) > 0 {
		f.addChore(entry)
		p.chores.expect(f.now)
	}
}

// ServesRequest reports whether a step was an app's, or one that addLapses made for reads. Only those have no id.
func ServesRequest(result *wire.Result) bool {
	return result.Ticket.Step == wire.StepVote || result.Ticket.Step == wire.StepForget && result.ID == wire.ID{}
}

// ExpirySearch goes through an arc's expiring keys, a slice at a time, for the runs that are due.
type ExpirySearch struct {
	// Cursor is where it goes on, or nil at either end.
	Cursor []byte
	// Soonest is the earliest expiry that it has seen, or 0.
	Soonest wire.Time
	// Gentle makes its chores short, for an arc whose requests would wait for them.
	Gentle bool
	runs   []wire.Op
	// steps is the length of all the runs, and gap the keys seen since the last one's end.
	steps, gap int
}

// Advance looks at some more keys. It gives a chore's ops once it has enough for one, or is at the end.
func (s *ExpirySearch) Advance(state kv.Reader, arc ring.Arc, clocks wire.Clocks, steps int) (chore []wire.Op) {
	defer Blame(arc)
	full := func() bool {
		return len(s.runs) == MaxOps || s.steps+runGap >= RunSteps || s.Gentle && s.steps >= gentleSteps
	}
	s.Cursor = scanSome(state, spaceExpiry.from(arc, s.Cursor), steps, func(key, value []byte) bool {
		e := decodeExpiry(value)
		if e.misdated(clocks) {
			e.at = clocks.Slow
		}
		s.Soonest = sooner(s.Soonest, e.at)
		if s.gap++; !e.overdue(clocks) || !isExpiryKey(arc, key) {
			return true
		}
		if len(s.runs) == 0 || s.gap > runGap {
			s.runs, s.gap = append(s.runs, wire.Op{Kind: wire.OpForget, Label: key}), 1
		}
		s.runs[len(s.runs)-1].Limit += uint32(s.gap)
		s.steps, s.gap = s.steps+s.gap, 0
		return !full()
	})
	if s.Cursor == nil || full() {
		chore, s.runs, s.steps = s.runs, nil, 0
	}
	return chore
}

// HasExpiries reports whether any of an arc's keys expires.
func HasExpiries(state kv.Reader, arc ring.Arc) bool {
	return scanSome(state, spaceExpiry.in(arc), 0, nil) != nil
}

// SoonestExpiry is the earliest that a step may have given a key, or 0.
func SoonestExpiry(result *wire.Result) (soonest wire.Time) {
	if result.Ticket.Step == wire.StepResolve {
		return result.Floor
	}
	for i := range result.Ops {
		soonest = sooner(soonest, result.Ops[i].Expires)
	}
	return soonest
}

// sooner takes 0 for never.
func sooner(a, b wire.Time) wire.Time { return min(cmp.Or(a, b), cmp.Or(b, a)) }
