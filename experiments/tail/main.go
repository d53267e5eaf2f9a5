// Command tail sorts the slow ordinary writes of a run's storm by kind, and by the phase that made each slow.
//
//	go run ./experiments/tail RECORD [MS]
package main

import (
	"cmp"
	"fmt"
	"log"
	"maps"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/record"
	"github.com/lanternfield/ringcohort/internal/lab/scenario"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/spent"
)

const slowRead = 550 * time.Millisecond

var phases = [...]string{"client", "finding", "attempts", "other arc", "voters", "way", "queue", "rounds"}

type write struct {
	record.Call
	kind  string
	parts [len(phases)]time.Duration
}

func main() {
	if len(os.Args) < 2 {
		log.Fatal("usage: tail RECORD [MS]")
	}
	r, err := record.Load(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	slow := 700 * time.Millisecond
	if len(os.Args) > 2 {
		ms, _ := strconv.Atoi(os.Args[2])
		slow = time.Duration(ms) * time.Millisecond
	}
	all := stormWrites(r)
	kinds := map[string][]write{}
	for _, w := range all {
		kinds[w.kind] = append(kinds[w.kind], w)
	}
	fmt.Printf("%d writes: p50 %d, p98 %d, p99 %d. Over %v, in %% of all, by the phase that is furthest over its kind's median (in brackets):\n", len(all), at(all, .5), at(all, .98), at(all, .99), slow)
	fmt.Printf("%-18s %6s %5s %5s %5s %5s ", "kind", "count", "p50", "p90", "p99", "slow")
	for _, phase := range phases {
		fmt.Printf("%11s", phase)
	}
	fmt.Println()
	for _, kind := range slices.Sorted(maps.Keys(kinds)) {
		row(kind, kinds[kind], slow, 100/float64(len(all)))
	}
	reads, late := 0, 0
	for _, second := range r.Seconds {
		if second.Class == record.Read && r.Scenario.Streams[second.Stream].Apart == "" && inStorm(r, time.Duration(second.At)*time.Second) {
			for wait, count := range second.Waits {
				if reads += count; wait > slowRead {
					late += count
				}
			}
		}
	}
	fmt.Printf("%.2f%% of %d reads took over %v\n", 100*float64(late)/float64(max(reads, 1)), reads, slowRead)
	if os.Getenv("LIST") != "" {
		slices.SortFunc(all, func(a, b write) int { return cmp.Or(record.CompareArcs(a.Arc, b.Arc), cmp.Compare(a.Due, b.Due)) })
		for _, w := range all {
			if w.Wait > slow {
				fmt.Printf("W %v %6.2f %-18s %5d resends %d", w.Arc, w.Due.Seconds(), w.kind, w.Wait.Milliseconds(), w.Resends)
				for _, p := range w.parts {
					fmt.Printf(" %5d", p.Milliseconds())
				}
				fmt.Println()
			}
		}
		for _, c := range r.Spent.Changes {
			if inStorm(r, c.At) {
				fmt.Printf("W %v %6.2f CHANGE epoch %d term %d %s (%d)\n", c.Arc, c.At.Seconds(), c.Epoch, c.Term, c.Why, c.Voters)
			}
		}
		for _, f := range r.Spent.Failures {
			if inStorm(r, f.Due) && f.Class != record.Read {
				fmt.Printf("W %v %6.2f FAIL %s %s x%d %s\n", f.Arc, f.Due.Seconds(), f.Class, f.Outcome, f.Count, f.Message)
			}
		}
	}
}

func inStorm(r *record.Record, at time.Duration) bool {
	return slices.ContainsFunc(r.Scenario.Windows, func(w scenario.Window) bool { return w.Name == "storm" && w.From.Duration <= at && at < w.To.Duration })
}

// stormWrites gives the traced ones, quickest first.
func stormWrites(r *record.Record) (all []write) {
	type attempt struct {
		ring.Arc
		spent.Tag
	}
	votes := map[attempt]record.Vote{}
	for _, v := range r.Spent.Votes {
		votes[attempt{v.Arc, v.Tag}] = v
	}
	for _, c := range r.Spent.Calls {
		if c.Class == record.Read || r.Scenario.Streams[c.Stream].Apart != "" || !inStorm(r, c.Due) {
			continue
		}
		vote := votes[attempt{c.Arc, c.Tag}]
		rounds := min(vote.Rounds, c.InArc)
		queue := min(vote.Queue, c.InArc-rounds)
		all = append(all, write{c, []string{"running", "phone", "page"}[c.Caller] + " " + string(c.Class),
			[...]time.Duration{c.Wait - c.Total(), c.Finding, c.Retrying, c.Waiting, c.Reaching, c.InArc - queue - rounds, queue, rounds}})
	}
	slices.SortFunc(all, func(a, b write) int { return cmp.Compare(a.Wait, b.Wait) })
	return all
}

func at(sorted []write, share float64) int64 {
	return sorted[int(share*float64(len(sorted)))].Wait.Milliseconds()
}

func row(kind string, writes []write, slow time.Duration, weight float64) {
	var medians [len(phases)]time.Duration
	for i := range medians {
		medians[i] = slices.SortedFunc(slices.Values(writes), func(a, b write) int { return cmp.Compare(a.parts[i], b.parts[i]) })[len(writes)/2].parts[i]
	}
	var shares [len(phases)]float64
	var total float64
	for _, w := range writes {
		worst := 0
		for i := range phases {
			if w.parts[i]-medians[i] > w.parts[worst]-medians[worst] {
				worst = i
			}
		}
		if w.Wait > slow {
			shares[worst], total = shares[worst]+weight, total+weight
		}
	}
	fmt.Printf("%-18s %6d %5d %5d %5d %5.2f ", kind, len(writes), at(writes, .5), at(writes, .9), at(writes, .99), total)
	for i := range phases {
		fmt.Printf(" %4.2f (%3d)", shares[i], medians[i].Milliseconds())
	}
	fmt.Println()
}
