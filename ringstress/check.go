package main

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"os"
	"path"
	"reflect"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

const never = time.Duration(math.MaxInt64)

// evidence is all that the checker sees.
type evidence struct {
	Calls     []call
	Holds     []hold
	Cohorts   []cohort
	Settles   []settle
	Positions map[string]uint64
	Paused    map[int][][2]time.Duration // when a side's app was itself frozen
	Crashes   []string
	Watchers  []string // those that ran to the end
	Events    []event
	Listings  []listing
	Exports   []export
	LongReads []longRead
	Facts     []fact
	Sequels   []sequel
	Holdings  []holding
	Borne     []span // times in which every arc must serve
	Leaps     []span // at From, every clock skipped To
	Faults    map[string]int
	Cramped   bool  // whether any peer had a small disk or budget
	Stored    int64 // over all peers, when their budgets began to swing

	Leases      []lease
	Skew        time.Duration // the most by which peers' clocks differed
	Payments    []payment
	Pages       []page
	CappedReads []cappedRead
	Lives       []life
	Censuses    []census
	LastScan    []string // of the workers' app, after the read-back
	Figures     []figure
	Checkups    []checkup
	Rescues     []rescue
	Edits       map[string][]edit // by group
	Mirrors     []mirror
	SortedPages []sortedPage
	Dispensers  []dispenser
	Tenures     []span // of a lock
}

// fact is a case that was judged as it happened.
type fact struct {
	Promise string
	Holds   bool
	What    string
}

// hold is a time throughout which each side's app could reach only some peers, even indirectly.
type hold struct {
	Leaving  []string
	Gone     map[string]time.Duration // when a leaver exited
	From, To time.Duration
	Reach    map[int]map[string]bool
}

// cohort is an arc's voters in one epoch, with when a peer first reported it.
type cohort struct {
	Arc    string
	Epoch  uint64
	Voters []string
	Seen   time.Duration
}

// settle is a quiet time after a round of faults.
type settle struct {
	Round    string
	From, To time.Duration
	Last     time.Duration // the last sample that was not settled
	Why      string
}

func covers(arc string, position uint64) bool {
	return strings.HasPrefix(fmt.Sprintf("%064b", position), strings.TrimSuffix(arc, "*"))
}

type verdict struct {
	cases  int
	broken []string
}

type verdicts map[string]*verdict

func (v verdicts) check(promise string, holds bool, format string, args ...any) {
	if v[promise] == nil {
		v[promise] = &verdict{}
	}
	if v[promise].cases++; !holds {
		v[promise].broken = append(v[promise].broken, fmt.Sprintf(format, args...))
	}
}

// openBugs has the checks that are expected to fail. With RINGCOHORT_OPEN_BUGS=fail they fail the trial.
var openBugs = map[string]string{"catches_up_unaided": "R301"}

func (v verdicts) print() bool {
	held := true
	for _, name := range slices.Sorted(maps.Keys(v)) {
		fmt.Printf("  %-26s %7d cases, %d broken\n", name, v[name].cases, len(v[name].broken))
		for _, example := range v[name].broken[:min(5, len(v[name].broken))] {
			fmt.Printf("      %.600s\n", example)
		}
		if bug := openBugs[name]; bug != "" && os.Getenv("RINGCOHORT_OPEN_BUGS") != "fail" {
			fmt.Printf("      expected failure, for open bug %s\n", bug)
		} else if v[name].broken != nil {
			held = false
		}
	}
	return held
}

// merge makes one request of all the calls that share an id. Its Code is the first answer,
// "unavailable" if every call said so or "full", and otherwise "unknown".
func merge(calls []call, v verdicts) (requests []*call) {
	byID := map[string]*call{}
	for _, c := range calls {
		r := byID[c.ID]
		if r == nil {
			r = &call{ID: c.ID, Kind: c.Kind, Front: c.Front, Steps: c.Steps, Final: c.Final, Start: never, End: never, Code: "unavailable"}
			byID[c.ID], requests = r, append(requests, r)
		}
		if c.Code == "unavailable" || c.Code == "full" {
			continue
		}
		r.Start = min(r.Start, c.Start)
		switch {
		case !answered(c.Code):
			if !answered(r.Code) {
				r.Code = "unknown"
			}
		case answered(r.Code):
			v.check("exactly_once", r.Code == c.Code && sameResults(r.Steps, r.Results, c.Results),
				"%s %v: first %s %v, then %s %v", c.ID, c.Steps, r.Code, r.Results, c.Code, c.Results)
			r.End = min(r.End, c.End)
		default:
			r.Code, r.Results, r.End = c.Code, c.Results, c.End
		}
	}
	return requests
}

// sameResults allows for an add that gives no version, as the manual does, and for HTTP giving no length with an append.
func sameResults(steps []step, a, b []result) bool {
	for i := range min(len(a), len(b)) {
		x, y := a[i], b[i]
		if steps[i].F == "append" && min(x.Number, y.Number) == 0 {
			x.Number, y.Number = 0, 0
		}
		if (steps[i].F != "add" || x.Version != 0 && y.Version != 0) && !reflect.DeepEqual(x, y) {
			return false
		}
	}
	return len(a) == len(b)
}

func check(e *evidence) verdicts {
	v := verdicts{}
	requests := merge(e.Calls, v)
	final := map[string]result{}
	for _, r := range requests {
		if r.Final && !r.writes() {
			v.check("no_stuck_keys", r.Code == "ok", "the read-back of %s ended %s", r.Steps[0].Key, r.Code)
			for i, res := range r.Results {
				final[r.Steps[i].Key] = res
			}
		}
	}
	checkKeys(requests, v)
	checkEffects(e, requests, final, v)
	checkLists(requests, final, v)
	checkTallies(requests, v)
	checkSequels(e, requests, final, v)
	checkServing(e, v)
	checkCalls(e, v)
	checkSettling(e, v)
	checkVersions(e, requests, v)
	checkWatches(e, requests, final, v)
	checkNews(e, requests, v)
	checkListings(e, requests, v)
	checkBackups(e, v)
	checkBouncing(e, v)
	checkLeases(e, v)
	checkCollections(e, v)
	checkCapped(e, v)
	checkScans(e, final, v)
	checkVisitors(e, v)
	checkRounds(e, v)
	checkGroups(e, v)
	checkTickets(e, v)
	for _, f := range e.Facts {
		v.check(f.Promise, f.Holds, "%s", f.What)
	}
	v.check("no_crashes", len(e.Crashes) == 0, "%v", e.Crashes)
	return v
}

var keyModel = porcupine.Model{
	Init: func() any { return "" },
	Step: func(state, input, _ any) (bool, any) {
		r, old := input.(*call), state.(string)
		s := r.Steps[0]
		if r.Kind == "count" {
			var n int64
			_, _ = fmt.Sscan(old, &n) // an absent counter is 0
			n += s.Amount
			return r.Code != "ok" || s.F == "add" && r.Results[0].Version == 0 && r.Front != "redis" || r.Results[0].Number == n, fmt.Sprint(n)
		}
		switch {
		case s.F == "get":
			return r.Results[0].Value == old, old
		case s.F == "cas" && old != s.Expect:
			return r.Code != "ok", old
		}
		return r.Code != "check_failed", s.Value
	},
}

func checkKeys(requests []*call, v verdicts) {
	byKey, versions := map[string][]porcupine.Operation{}, map[string]uint64{}
	for _, r := range requests {
		if r.Kind != "reg" && r.Kind != "count" && r.Kind != "twin" || r.Steps[0].Key[0] == '{' || r.Code == "unavailable" || r.Code == "unknown" && !r.writes() {
			continue
		}
		s := r.Steps[0]
		if r.Kind == "twin" { // its keys are always written together, so they must act as one
			if s.Key = path.Dir(s.Key); r.Code == "ok" && !r.writes() && len(r.Steps) > 1 {
				v.check("whole_transactions", r.Results[0].Value == r.Results[1].Value, "%s read %v as %v", r.ID, r.Steps, r.Results)
			}
		}
		byKey[s.Key] = append(byKey[s.Key], porcupine.Operation{Input: r, Call: int64(r.Start), Return: int64(r.End)})
		if r.Code == "ok" && r.Kind == "reg" && r.Front != "redis" { // which shows no versions
			if value := s.Value + r.Results[0].Value; value != "" {
				if was, seen := versions[value]; seen {
					v.check("exactly_once", was == r.Results[0].Version, "%s=%s has versions %d and %d", s.Key, value, was, r.Results[0].Version)
				}
				versions[value] = r.Results[0].Version
			}
		}
	}
	for key, ops := range byKey {
		if len(ops) > 2 || !traced(key) { // checkEffects has those
			ops = withoutImplied(ops)
			got := porcupine.CheckOperationsTimeout(keyModel, likeliest(ops), 5*time.Second)
			if got != porcupine.Ok {
				got = porcupine.CheckOperationsTimeout(keyModel, ops, 20*time.Second)
			}
			v.check("linearizable", got == porcupine.Ok, "%s, with %d requests, is %s", key, len(ops), got)
		}
	}
}

// withoutImplied drops the reads that fit wherever the others do: one that surrounds another of the same state,
// and, since a value is written only once, all of its reads but the first to end and the last to begin.
func withoutImplied(ops []porcupine.Operation) []porcupine.Operation {
	return slices.DeleteFunc(slices.Clone(ops), func(op porcupine.Operation) bool {
		r := op.Input.(*call)
		if r.writes() || r.Code != "ok" {
			return false
		}
		var endsSooner, beginsLater bool
		for _, other := range ops {
			if o := other.Input.(*call); o.Code == "ok" && !o.writes() && o.Results[0].Value == r.Results[0].Value && o.Results[0].Number == r.Results[0].Number {
				if other.Return < op.Return && other.Call > op.Call {
					return true
				}
				endsSooner, beginsLater = endsSooner || other.Return < op.Return, beginsLater || other.Call > op.Call
			}
		}
		return r.Results[0].Value != "" && endsSooner && beginsLater
	})
}

// likeliest narrows the search: a put of unknown outcome came before the first read of its value, or else never.
// An order for these is one for all of them.
func likeliest(ops []porcupine.Operation) (fewer []porcupine.Operation) {
	read := map[string]int64{}
	for _, op := range ops {
		if r := op.Input.(*call); r.Code == "ok" && !r.writes() {
			read[r.Results[0].Value] = min(cmp.Or(read[r.Results[0].Value], op.Return), op.Return)
		}
	}
	for _, op := range ops {
		if r := op.Input.(*call); r.Code == "unknown" && r.Steps[0].Value != "" {
			if op.Return = read[r.Steps[0].Value]; op.Return < op.Call {
				continue
			}
		}
		fewer = append(fewer, op)
	}
	return fewer
}

// traced keys are written by one request only.
func traced(key string) bool {
	return strings.HasPrefix(key, "once/") || strings.HasPrefix(key, "paid/") || key[0] == '{' && !strings.HasSuffix(key, "}count")
}

// checkEffects compares each write's outcome with what the read-back found of it.
func checkEffects(e *evidence, requests []*call, final map[string]result, v verdicts) {
	sums, more, less, read := map[string]int64{}, map[string]int64{}, map[string]int64{}, map[string]bool{}
	for _, r := range requests {
		for _, res := range r.Results {
			read[res.Value] = true
		}
	}
	for _, r := range requests {
		if r.Kind == "audit" && r.Code == "ok" {
			var sum, least int64
			for _, res := range r.Results {
				sum, least = sum+res.Number, min(least, res.Number)
			}
			v.check("bank_audits", sum == bankAccounts*opening && least == 0, "%s saw %v", r.ID, r.Results)
		}
		if !r.writes() {
			continue
		}
		traces, found := 0, 0
		for _, s := range r.Steps {
			if res, known := final[s.Key]; known && (s.F == "append" || traced(s.Key)) {
				if traces++; res.Value == s.Value || slices.Contains(res.Items, s.Value) {
					found++
				}
			}
		}
		switch {
		case r.Code == "ok" && traces > 0:
			v.check("saved_writes", found == traces, "%s %v was saved, and %d of %d parts remain", r.ID, r.Steps, found, traces)
		case r.Code == "unavailable":
			v.check("unavailable_not_applied", found == 0 && !read[r.ID], "%s %v was refused, and applied", r.ID, r.Steps)
		case r.Code == "check_failed":
			v.check("check_failed_not_applied", found == 0 && !read[r.ID], "%s %v failed its check, and applied", r.ID, r.Steps)
		}
		if traces > 1 {
			v.check("whole_transactions", found == 0 || found == traces, "%s %v (%s): %d of %d parts remain", r.ID, r.Steps, r.Code, found, traces)
		}
		if traces == 0 && e.unresolved(r) {
			for _, s := range r.Steps {
				more[s.Key], less[s.Key] = more[s.Key]+max(s.Amount, 0), less[s.Key]+min(s.Amount, 0)
			}
		}
		if r.Code == "ok" || found > 0 {
			for _, s := range r.Steps {
				if s.F == "add" {
					sums[s.Key] += s.Amount
				}
			}
		}
	}
	for key, res := range final {
		if strings.HasPrefix(key, "account/") {
			sums[key] += opening
		} else if !strings.HasPrefix(key, "count/") && !strings.HasPrefix(key, "tally/") && !strings.HasSuffix(key, "}count") {
			continue
		}
		v.check("exact_balances", res.Number >= sums[key]+less[key] && res.Number <= sums[key]+more[key], "%s is %d, and its applied requests make %d", key, res.Number, sums[key])
	}
}

// unresolved says whether a request's outcome is unknown, and may be beyond the reach of a resend.
func (e *evidence) unresolved(r *call) bool {
	return r.Code == "unknown" && (r.Front == "redis" || e.Leaps != nil)
}

// checkLists is Elle's list-append check: write-write, write-read, read-write and real-time edges must make no cycle.
func checkLists(requests []*call, final map[string]result, v verdicts) {
	node, nodes := map[string]int{}, []*call{}
	for _, r := range requests {
		if r.Kind == "list" && (r.Code == "ok" || r.Code == "unknown") {
			node[r.ID], nodes = len(nodes), append(nodes, r)
		}
	}
	before := make([][]int, 2*len(nodes))
	edge := func(from, to int) {
		if from != to {
			before[to] = append(before[to], from)
		}
	}
	for key, res := range final {
		seen := map[string]bool{}
		for i, id := range res.Items {
			_, sent := node[id]
			v.check("exactly_once", !seen[id] && sent, "%s has %s twice, or it was never sent", key, id)
			if seen[id] = true; i > 0 {
				edge(node[res.Items[i-1]], node[id])
			}
		}
	}
	var done []int
	for n, r := range nodes {
		if r.Code != "ok" {
			continue
		}
		done = append(done, n)
		for i, s := range r.Steps {
			whole, known := final[s.Key]
			var got []string
			if s.F == "same" { // a check that the list is as an earlier read found it
				got = whole.Items[:min(int(s.Amount), len(whole.Items))]
			} else {
				got = r.Results[i].Items
			}
			if s.F != "append" && known {
				if len(got) > len(whole.Items) || !slices.Equal(got, whole.Items[:len(got)]) {
					v.check("strictly_serializable", false, "%s read a state of %s that is no prefix of its last", r.ID, s.Key)
					continue
				}
				if len(got) > 0 {
					edge(node[got[len(got)-1]], n)
				}
				if len(got) < len(whole.Items) {
					edge(n, node[whole.Items[len(got)]])
				}
			}
		}
	}
	// Real time is a chain of extra nodes, one for each answer.
	slices.SortFunc(done, func(a, b int) int { return cmp.Compare(nodes[a].End, nodes[b].End) })
	for i, n := range done {
		if edge(n, len(nodes)+i); i > 0 {
			edge(len(nodes)+i-1, len(nodes)+i)
		}
	}
	for n, r := range nodes {
		if i := sort.Search(len(done), func(i int) bool { return nodes[done[i]].End >= r.Start }); i > 0 {
			edge(len(nodes)+i-1, n)
		}
	}
	state, trail := make([]byte, len(before)), []int{}
	var cycle []string
	var visit func(n int)
	visit = func(n int) {
		if state[n] == 1 && cycle == nil {
			for _, m := range trail[slices.Index(trail, n):] {
				if m < len(nodes) {
					cycle = append(cycle, nodes[m].ID)
				}
			}
		}
		if state[n] == 0 {
			state[n], trail = 1, append(trail, n)
			for _, m := range before[n] {
				visit(m)
			}
			state[n], trail = 2, trail[:len(trail)-1]
		}
	}
	for n := range nodes {
		cycle = nil
		visit(n)
		v.check("strictly_serializable", cycle == nil, "a cycle, each after the next: %v", cycle)
	}
}

// cohortsOf gives the cohorts that a position had between two times, in order.
func (e *evidence) cohortsOf(position uint64, from, to time.Duration) (had []cohort) {
	for _, c := range e.Cohorts {
		if !covers(c.Arc, position) || c.Seen > to {
			continue
		}
		if n := len(had); n > 0 && (len(c.Arc) < len(had[n-1].Arc) || c.Arc == had[n-1].Arc && c.Epoch <= had[n-1].Epoch) {
			continue // a laggard's report
		}
		if c.Seen <= from {
			had = nil
		}
		had = append(had, c)
	}
	return had
}

// minority counts a call's keys for which no cohort had a super-majority within the app's reach.
func (e *evidence) minority(c *call) (keys int) {
	for _, h := range e.Holds {
		if c.Start < h.From || c.End > h.To || c.End == 0 || c.Final {
			continue
		}
		for _, s := range c.Steps {
			position, known := e.Positions[s.Key]
			if known && !slices.ContainsFunc(e.cohortsOf(position, h.From, c.End+5*time.Second), func(co cohort) bool {
				reached := 0
				for _, id := range co.Voters {
					if gone, left := h.Gone[id]; h.Reach[c.Side][id] && (!left || gone >= c.Start) {
						reached++
					}
				}
				return 3*reached > 2*len(co.Voters)
			}) {
				keys++
			}
		}
	}
	return keys
}

func checkCalls(e *evidence, v verdicts) {
	for _, c := range e.Calls {
		if c.End == 0 || c.HungUp {
			continue // its process, or its gateway, was killed
		}
		if c.Receipt != "" {
			v.check("valid_receipts", c.Receipt == "valid", "%s: %s", c.ID, c.Receipt)
		}
		if c.writes() {
			v.check("full_is_true", c.Code != "full" || e.Cramped, "%s was told %q, though no peer lacked room", c.ID, c.Message)
		}
		if keys := e.minority(&c); keys > 0 && c.Try == 0 {
			// One arc's certified no is a whole answer.
			v.check("no_minority_answers", !answered(c.Code) || c.Code == "check_failed" && keys < len(c.Steps), "%+v", c)
		}
		if !answered(c.Code) && !slices.ContainsFunc(e.Paused[c.Side], func(p [2]time.Duration) bool { return c.Start < p[1] && c.End > p[0] }) {
			v.check("refusals_on_time", (c.Retryable || c.Code == "full") && c.Message != "" && c.End-c.Start <= c.Timeout+500*time.Millisecond,
				"%s: %s %q after %v of %v", c.ID, c.Code, c.Message, c.End-c.Start, c.Timeout)
		}
	}
}

func (e *evidence) changes(position uint64, s settle) (n int) {
	had := e.cohortsOf(position, s.From, s.To)
	for i := 1; i < len(had); i++ {
		if !slices.Equal(had[i].Voters, had[i-1].Voters) {
			n++
		}
	}
	return n
}

func checkSettling(e *evidence, v verdicts) {
	epochs := map[string][]string{}
	for _, c := range e.Cohorts {
		name := fmt.Sprint(c.Arc, " epoch ", c.Epoch)
		v.check("one_cohort_an_epoch", epochs[name] == nil, "%s has two sets of voters", name)
		epochs[name] = c.Voters
	}
	for _, s := range e.Settles {
		v.check("settles_in_60s", s.Last-s.From <= time.Minute, "after %s, at %.0f s: %s", s.Round, (s.Last - s.From).Seconds(), s.Why)
		for i := range uint64(16) {
			n := e.changes(i<<60|1, s)
			v.check("two_changes", n <= 2, "after %s, position %x… changed voters %d times", s.Round, i, n)
		}
	}
}
