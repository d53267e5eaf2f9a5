package report

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/record"
)

// limits are the least waits that the scenario's links and disks allow.
type limits struct{ trip, sync time.Duration }

func (s *span) limits() (l limits) {
	l.trip = s.Scenario.Link.RTT.Duration + s.Scenario.Link.Jitter.Duration/2
	for _, class := range s.Scenario.Classes {
		l.sync = max(l.sync, class.Sync.Duration)
	}
	return l
}

func (l limits) of(read, first bool) time.Duration {
	return 2*l.trip + time.Duration(count(!read))*(l.trip+2*l.sync) + time.Duration(count(first))*2*l.trip
}

func (s *span) waits(w *Window) *table {
	l := s.limits()
	t := &table{
		Title: "The wait, beside the limit", Head: []string{"Requests", "Offered", "Answered", "p50 ms", "p99 ms", "Limit, ms"}, Words: 1,
		Note: fmt.Sprintf("An unanswered request waits for ever. The limit is by arithmetic, with round trips of %s ms and syncs of %s. A write takes three trips and two syncs, "+
			"and a read two trips. A first contact takes two trips more, and sets the p99's limit where over 1%% of requests are such.", figure(ms(l.trip)), figure(ms(l.sync))),
	}
	add := func(name string, waits Waits, limit time.Duration) {
		if waits.Offered > 0 {
			answered := math.Floor(1e5*float64(waits.Answered)/float64(waits.Offered)) / 1e3
			t.add(name, waits.Offered, fmt.Sprintf("%g%%", answered), waits.P50, waits.P99, limit)
		}
	}
	add("All ordinary writes", w.All.Write, l.of(false, 100*w.Cold.Write.Offered > w.All.Write.Offered))
	if w.Cold.Write.Offered > 0 {
		add("… of running clients", w.Write, l.of(false, false))
		add("… of first contacts", w.Cold.Write, l.of(false, true))
	}
	add("All ordinary reads", w.All.Read, l.of(true, 100*w.Cold.Read.Offered > w.All.Read.Offered))
	for _, name := range slices.Sorted(maps.Keys(w.Apart)) {
		add("Writes, "+name, w.Apart[name].Write, l.of(false, false))
		add("Reads, "+name, w.Apart[name].Read, l.of(true, false))
	}
	return t
}

// callGroup is the calls of one row.
type callGroup struct {
	read   bool
	apart  string
	caller record.Caller
}

func (g callGroup) String() string {
	name := map[bool]string{false: "Writes", true: "Reads"}[g.read]
	return name + ", " + cmp.Or(g.apart, "ordinary") + map[record.Caller]string{record.Newcomer: ", first contact", record.Page: ", web page"}[g.caller]
}

func (s *span) phases(votes map[voteKey]record.Vote) *table {
	t := &table{
		Title: "Each phase", Words: 2,
		Note: "Mean ms, of a sample of the answered requests. Typical is the middle tenth. The last three phases are in the arc that answered last. " +
			"The way there and back has handshakes and resends, and all of a read's time in the arc.",
		Head: []string{"Requests", "", "Sampled", "All", "Before the client took it", "Finding the arc", "Earlier attempts", "Other arcs, locks", "Wrong or silent voters", "There and back", "Queue", "Rounds"},
	}
	groups := map[callGroup][]record.Call{}
	for _, c := range s.Spent.Calls {
		g := callGroup{c.Class == record.Read, s.Scenario.Streams[c.Stream].Apart, c.Caller}
		if g.apart != "" {
			g.caller = min(g.caller, record.Newcomer)
		}
		if s.has(c.Due) && (!g.read || g.apart == "" || g.caller == record.Running) {
			groups[g] = append(groups[g], c)
		}
	}
	if l := s.limits(); len(groups) > 0 {
		t.add("A write's limit", "", "", l.of(false, false), 0, 0, 0, 0, 0, l.trip, 0, 2*l.trip+2*l.sync)
	}
	for _, g := range slices.SortedFunc(maps.Keys(groups), func(a, b callGroup) int {
		return cmp.Or(count(a.read)-count(b.read), cmp.Compare(a.apart, b.apart), cmp.Compare(a.caller, b.caller))
	}) {
		calls, n := groups[g], len(groups[g])
		slices.SortStableFunc(calls, func(a, b record.Call) int { return cmp.Compare(a.Wait, b.Wait) })
		t.add(append([]any{g, "typical", n}, meanPhases(calls[n*45/100:n*55/100+1], votes)...)...)
		t.add(append([]any{"", "slowest 1%", ""}, meanPhases(calls[n*99/100:], votes)...)...)
	}
	return t
}

// meanPhases leaves a call's time in its arc undivided if the coordinator's timing was lost with it.
func meanPhases(calls []record.Call, votes map[voteKey]record.Vote) (means []any) {
	var sums [9]time.Duration
	for _, c := range calls {
		vote := votes[voteKey{c.Arc, c.Tag}]
		rounds := min(vote.Rounds, c.InArc)
		queue := min(vote.Queue, c.InArc-rounds)
		for i, part := range [...]time.Duration{c.Wait, c.Wait - c.Total(), c.Finding, c.Retrying, c.Waiting, c.Reaching, c.InArc - queue - rounds, queue, rounds} {
			sums[i] += part
		}
	}
	for _, sum := range sums {
		means = append(means, max(sum/time.Duration(len(calls)), 0).Round(100*time.Microsecond))
	}
	return means
}
