// Command stranded simulates a scenario that has one cut. It says which servable requests failed in it, and why, and how
// long requests took before it. Run it from the repository's root:
//
//	go run ./experiments/stranded -seed 3 experiments/stranded/ledgers.json
package main

import (
	"cmp"
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/check"
	"github.com/lanternfield/ringcohort/internal/lab/plan"
	"github.com/lanternfield/ringcohort/internal/lab/record"
	"github.com/lanternfield/ringcohort/internal/lab/scenario"
	"github.com/lanternfield/ringcohort/internal/lab/simrun"
)

var (
	seed    = flag.Uint64("seed", 1, "the run's seed")
	workers = flag.Int("workers", 1, "hosts to run at once")
	causes  = flag.Int("causes", 6, "how many messages and keys to list for each stream")
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

// tally is one stream's requests.
type tally struct {
	calm          []time.Duration
	owed, failed  int
	late          int
	messages, key map[string]int
}

var figures = regexp.MustCompile(`[0-9]+\*?`)

func main() {
	flag.Parse()
	p := must(plan.New(must(scenario.Parse(must(os.ReadFile(flag.Arg(0))), scenario.Overrides{Seed: seed}))))
	result := must(simrun.New(p, simrun.Options{Workers: *workers})).Finish()
	verdict := must(check.Run(result))
	streams := map[string]*tally{}
	of := func(op *record.Op) *tally {
		stream := &p.Streams[op.Stream]
		name := strings.TrimSpace(fmt.Sprint(stream.Apart, " ", stream.Op, " ", stream.Data))
		if streams[name] == nil {
			streams[name] = &tally{messages: map[string]int{}, key: map[string]int{}}
		}
		return streams[name]
	}
	calm := p.Windows[0]
	for i := range result.Ops {
		if op := &result.Ops[i]; op.Phase == record.Traffic && !op.Cold && op.Due >= calm.From.Duration && op.Due < calm.To.Duration {
			of(op).calm = append(of(op).calm, op.End-op.Due)
		}
	}
	for _, cut := range verdict.Cuts {
		fmt.Printf("%d of %d servable requests answered (%.2f%%); the last failure came %.1f s after the healing\n",
			cut.Answered, cut.Servable, 100*float64(cut.Answered)/float64(cut.Servable), cut.RecoveredS)
		for _, i := range cut.Owed {
			of(&result.Ops[i]).add(&result.Ops[i])
		}
	}
	for _, name := range slices.Sorted(maps.Keys(streams)) {
		streams[name].print(name)
	}
	for _, fault := range p.Faults {
		printAfter(result.Ops, fault.At.Duration+fault.For.Duration)
	}
	for _, promise := range verdict.Promises {
		if promise.Violations > 0 {
			fmt.Printf("BROKEN %s: %.300s\n", promise.Name, promise.Examples[0])
		}
	}
}

// printAfter lists the requests that failed or were slow, and ended over 2 s after the healing.
func printAfter(ops []record.Op, healed time.Duration) {
	count, last := map[string]int{}, map[string]time.Duration{}
	for i := range ops {
		if op := &ops[i]; op.Phase == record.Traffic && op.End > healed+2*time.Second && (!op.Outcome.Answered() || op.End-op.Due > 2*time.Second) {
			what := describe(op)
			count[what], last[what] = count[what]+1, max(last[what], op.End-healed)
		}
	}
	for _, what := range commonest(count) {
		fmt.Printf("after the healing, until %.1f s: %5d %s\n", last[what].Seconds(), count[what], what)
	}
}

func describe(op *record.Op) string {
	return fmt.Sprintf("%s, new client %v: %.110s", op.Outcome, op.Cold, figures.ReplaceAllString(op.Message, "N"))
}

func (t *tally) add(op *record.Op) {
	if t.owed++; op.Outcome.Answered() {
		if op.End-op.Due > 1500*time.Millisecond {
			t.late++
		}
		return
	}
	t.failed++
	t.messages[describe(op)]++
	t.key[fmt.Sprintf("%d/%d", op.Steps[0].Key.App, op.Steps[0].Key.N)]++
}

func (t *tally) print(name string) {
	slices.Sort(t.calm)
	at := func(share float64) int64 { return t.calm[int(share*float64(len(t.calm)-1))].Milliseconds() }
	fmt.Printf("%-26s calm %d / %d / %d ms; in the cut %d of %d failed, and %d took over 1.5 s\n", name, at(0.5), at(0.9), at(0.99), t.failed, t.owed, t.late)
	for _, message := range commonest(t.messages) {
		fmt.Printf("    %5d %s\n", t.messages[message], message)
	}
	if keys := commonest(t.key); len(keys) > 0 {
		fmt.Printf("          of %d keys:", len(t.key))
		for _, key := range keys {
			fmt.Printf(" %s (%d)", key, t.key[key])
		}
		fmt.Println()
	}
}

func commonest(counts map[string]int) []string {
	all := slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(counts[b]-counts[a], cmp.Compare(a, b)) })
	return all[:min(len(all), *causes)]
}
