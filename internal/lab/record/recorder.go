package record

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/plan"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Recorder gathers a Record. It is safe for concurrent use, and the order of calls from different
// apps and peers makes no difference to the result.
type Recorder struct {
	mu      sync.Mutex
	record  Record
	seconds seconds
	tracing func() Tracing
	// summed is how long the lists of Spent that can be summed were, when they last were.
	summed int
}

// NewRecorder starts the record of a run.
func NewRecorder(p *plan.Plan, runner string) *Recorder {
	tracing := sync.OnceValue(func() Tracing { return TracingOf(p.Scenario) })
	return &Recorder{record: Record{Scenario: p.Scenario, Runner: runner, Voters: map[wire.Hash][]wire.Key{}}, seconds: seconds{}, tracing: tracing}
}

func add[T any](r *Recorder, list *[]T, item T) {
	r.mu.Lock()
	defer r.mu.Unlock()
	*list = append(*list, item)
}

// Peer notes a peer's identity, once.
func (r *Recorder) Peer(peer Peer) { add(r, &r.record.Peers, peer) }

// Key notes a key, once.
func (r *Recorder) Key(key KeyInfo) { add(r, &r.record.Keys, key) }

// Event notes what was done.
func (r *Recorder) Event(event plan.Event) { add(r, &r.record.Events, event) }

// Lookup notes how a new client fared.
func (r *Recorder) Lookup(lookup Lookup) { add(r, &r.record.Lookups, lookup) }

// Split notes where a request's time went.
func (r *Recorder) Split(split Split) { add(r, &r.record.Splits, split) }

// Sent notes the peers' totals so far, by kind of message. It keeps the map.
func (r *Recorder) Sent(at time.Duration, bytes map[string]uint64) {
	add(r, &r.record.Sent, Sent{At: at, Bytes: bytes})
}

// Sample notes a peer's status.
func (r *Recorder) Sample(sample Sample) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i := range sample.Arcs {
		held := &sample.Arcs[i]
		r.record.Voters[held.Cohort], held.VoterIDs = held.VoterIDs, nil
	}
	r.record.Pauses, sample.Pauses = append(r.record.Pauses, sample.Pauses...), nil
	r.record.Samples = append(r.record.Samples, sample)
}

// Problem notes something that spoils the run.
func (r *Recorder) Problem(format string, args ...any) {
	add(r, &r.record.Problems, fmt.Sprintf(format, args...))
}

// Op counts a request that has ended, and keeps it if it belongs in the history.
func (r *Recorder) Op(op *Op, keep bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if keep {
		r.record.Ops = append(r.record.Ops, *op)
	}
	if op.Phase == Preload && op.Outcome == OK {
		loaded := Loading{Keys: 1, Until: op.End}
		if step := &op.Steps[0]; step.Value != NoValue {
			sizes := r.record.Scenario.Data[step.Key.Data].Bytes
			loaded.Bytes = uint64(sizes[0]+sizes[1]) / 2
		}
		r.record.Loading.add(loaded)
	}
	if op.Phase != Traffic || op.Resent {
		return
	}
	second := r.seconds.at(Slot{At: int(op.Due / time.Second), Class: op.Class, Stream: op.Stream, Cold: op.Cold})
	second.Outcomes[op.Outcome]++
	if op.Outcome.Answered() {
		second.Waits[roundUp(op.End-op.Due)]++
	}
}

func roundUp(wait time.Duration) time.Duration {
	unit := 100 * time.Microsecond
	for wait > 1000*unit {
		unit *= 10
	}
	return (wait + unit - 1).Truncate(unit)
}

// Finish gives the record, after which the Recorder must not be used.
func (r *Recorder) Finish() *Record {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.record.order(r.seconds)
	return &r.record
}

// Drain gives what has been noted since the last Drain, and forgets it.
func (r *Recorder) Drain() *Record {
	r.mu.Lock()
	piece, counted := r.record, r.seconds
	r.record, r.seconds = Record{Scenario: piece.Scenario, Runner: piece.Runner, Voters: map[wire.Hash][]wire.Key{}}, seconds{}
	r.mu.Unlock()
	piece.order(counted)
	return &piece
}

type seconds map[Slot]Second

func (s seconds) at(slot Slot) Second {
	if _, ok := s[slot]; !ok {
		s[slot] = Second{Slot: slot, Outcomes: map[Outcome]int{}, Waits: map[time.Duration]int{}}
	}
	return s[slot]
}

func (r *Record) order(counted seconds) {
	for _, second := range counted {
		r.Seconds = append(r.Seconds, second)
	}
	slices.SortFunc(r.Seconds, func(a, b Second) int {
		return cmp.Or(a.At-b.At, cmp.Compare(a.Class, b.Class), cmp.Compare(a.Stream, b.Stream), falseFirst(a.Cold, b.Cold))
	})
	slices.SortFunc(r.Peers, func(a, b Peer) int { return a.Index - b.Index })
	slices.SortFunc(r.Keys, func(a, b KeyInfo) int { return a.Compare(b.Key) })
	slices.SortFunc(r.Ops, func(a, b Op) int {
		return cmp.Or(cmp.Compare(a.Start, b.Start), int(a.App-b.App), cmp.Compare(a.Request, b.Request), falseFirst(a.Resent, b.Resent))
	})
	slices.SortStableFunc(r.Events, func(a, b plan.Event) int { return cmp.Compare(a.At, b.At) })
	slices.SortFunc(r.Samples, func(a, b Sample) int { return cmp.Or(cmp.Compare(a.At, b.At), a.Peer-b.Peer) })
	slices.SortFunc(r.Splits, func(a, b Split) int { return cmp.Or(cmp.Compare(a.Due, b.Due), cmp.Compare(a.Wait, b.Wait)) })
	slices.SortFunc(r.Pauses, func(a, b Pause) int { return cmp.Or(cmp.Compare(a.From, b.From), a.Peer-b.Peer) })
	slices.Sort(r.Problems)
	r.Spent.Order()
}

// Compare orders keys by app, data and number.
func (k Key) Compare(other Key) int {
	return cmp.Or(cmp.Compare(k.App, other.App), cmp.Compare(k.Data, other.Data), cmp.Compare(k.N, other.N))
}

func falseFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case b:
		return -1
	}
	return 1
}
