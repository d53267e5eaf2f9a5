package report

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/plan"
	"github.com/lanternfield/ringcohort/internal/lab/record"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/spent"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// errorGap is the longest lull within one run of errors.
const errorGap = 5 * time.Second

// turn is the beginning of a term or an epoch. Its Why is the one that most voters gave, and reasons has them all.
type turn struct {
	spent.Change
	at      time.Duration
	voters  int
	reasons []string
}

// turnsOf needs the changes in the record's order.
func turnsOf(changes []record.Change) (turns []turn) {
	for _, c := range changes {
		if n := len(turns); n == 0 || turns[n-1].Arc != c.Arc || turns[n-1].Epoch != c.Epoch || turns[n-1].Term != c.Term {
			turns = append(turns, turn{Change: c.Change, at: c.At})
		}
		t := &turns[len(turns)-1]
		if t.at, t.reasons = min(t.at, c.At), append(t.reasons, fmt.Sprintf("%s (%d)", c.Why, c.Voters)); c.Voters > t.voters {
			t.Why, t.voters = c.Why, c.Voters
		}
	}
	return turns
}

type traceLine struct {
	at   time.Duration
	text string
}

type arcTraces map[ring.Arc][]traceLine

func (t arcTraces) add(arc ring.Arc, at time.Duration, format string, args ...any) {
	t[arc] = append(t[arc], traceLine{at, fmt.Sprintf(format, args...)})
}

// writeTrace tells each arc's story. Every line begins with the arc, for grep.
func writeTrace(r *record.Record, out io.Writer) {
	traces := arcTraces{}
	for _, t := range turnsOf(r.Spent.Changes) {
		traces.add(t.Arc, t.at, "epoch %d term %d: %s", t.Epoch, t.Term, strings.Join(t.reasons, "; "))
	}
	traces.addErrors(r.Spent.Failures)
	traces.addCoordinators(r)
	traces.addEvents(r)
	fmt.Fprintln(out, "Arc, seconds into the traffic, and what happened. A number in brackets counts the voters that said so.")
	for _, arc := range slices.SortedFunc(maps.Keys(traces), record.CompareArcs) {
		slices.SortStableFunc(traces[arc], func(a, b traceLine) int { return cmp.Compare(a.at, b.at) })
		fmt.Fprintln(out)
		for _, line := range traces[arc] {
			fmt.Fprintf(out, "%s %8.2f  %s\n", arc, line.at.Seconds(), line.text)
		}
	}
}

// addErrors gives a run of like errors one line, with the text that most of them had. They are alike if only their numbers differ.
func (t arcTraces) addErrors(failures []record.Failure) {
	type run struct {
		record.Failure
		last   time.Duration
		counts map[string]int
	}
	var runs []*run
	open := map[record.Failure]*run{}
	for _, f := range failures {
		kind := record.Failure{Arc: f.Arc, Class: f.Class, Outcome: f.Outcome, Message: strings.Join(strings.FieldsFunc(f.Message, func(r rune) bool { return '0' <= r && r <= '9' }), "")}
		if open[kind] == nil || f.Due-open[kind].last > errorGap {
			open[kind] = &run{Failure: f, counts: map[string]int{}}
			open[kind].Count, runs = 0, append(runs, open[kind])
		}
		r := open[kind]
		r.last, r.Count = f.Due, r.Count+f.Count
		if r.counts[f.Message] += f.Count; r.counts[f.Message] > r.counts[r.Message] {
			r.Message = f.Message
		}
	}
	for _, r := range runs {
		t.add(r.Arc, r.Due, "unanswered, due up to %.0f s: %d × %s, %s: %s", r.last.Seconds(), r.Count, r.Class, r.Outcome, r.Message)
	}
}

func (t arcTraces) addCoordinators(r *record.Record) {
	type term struct {
		cohort wire.Hash
		number uint64
	}
	told := map[term]bool{}
	for i := range r.Samples {
		s := &r.Samples[i]
		for _, held := range s.Arcs {
			if id := (term{held.Cohort, held.Term}); held.Role == "coordinator" && !told[id] {
				told[id] = true
				t.add(held.Arc, s.At, "epoch %d term %d: peer %d coordinates", held.Epoch, held.Term, s.Peer)
			}
		}
	}
}

// addEvents goes by the seats that peers had in the period of the event, or in the one before.
func (t arcTraces) addEvents(r *record.Record) {
	type seated struct {
		peer int
		from time.Duration
	}
	periods, seats := record.PeriodsOf(r.Scenario), map[seated][]ring.Arc{}
	for _, p := range r.Spent.Peers {
		seats[seated{p.Peer, p.From}] = p.Seats
	}
	seatsAt := func(peer int, at time.Duration) []ring.Arc {
		if own, known := seats[seated{peer, periods.At(at)}]; known {
			return own
		}
		return seats[seated{peer, periods.At(periods.At(at) - 1)}]
	}
	parted := map[int]map[ring.Arc]int{}
	for _, e := range r.Events {
		if e.Action == plan.Cut {
			parted[e.Cut] = map[ring.Arc]int{}
			for _, peer := range e.Side {
				for _, arc := range seatsAt(peer, e.At) {
					parted[e.Cut][arc]++
				}
			}
		}
		for arc, voters := range parted[e.Cut] {
			t.add(arc, e.At, "%s of %d voters", e.Action, voters)
		}
		for _, arc := range seatsAt(e.Peer, e.At) {
			t.add(arc, e.At, "%s of voter %d", e.Action, e.Peer)
		}
	}
}
