package main

import (
	"fmt"
	"maps"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternfield/ringcohort/internal/lab/check"
	"github.com/lanternfield/ringcohort/internal/lab/liars"
	"github.com/lanternfield/ringcohort/internal/lab/plan"
	"github.com/lanternfield/ringcohort/internal/lab/scenario"
	"github.com/lanternfield/ringcohort/internal/lab/simrun"
)

// sweepGCPercent trades memory for time: small runs make much garbage and keep little.
const sweepGCPercent = 400

type sweepCommand struct {
	Scenarios []string      `arg:"" help:"Scenario files." type:"existingfile"`
	First     uint64        `default:"1" help:"First seed." placeholder:"S"`
	Seeds     uint64        `default:"100" help:"Seeds to run of each scenario." placeholder:"N"`
	For       time.Duration `help:"Begin no new seed after this long." placeholder:"TIME"`
	// Chaos gains what simCommand's does, and is off for the same reason. Turn it on in some of every search's seeds. See
	// journal/audit.md.
	Chaos float64 `help:"As for sim." placeholder:"SHARE"`
	scenario.Width
}

// tally adds up the verdicts of many runs.
type tally struct {
	sync.Mutex
	runs, failed int
	statuses     map[string]map[check.Status]int
	cases        map[string]int
}

func (c *sweepCommand) Run() error {
	if c.Chaos < 0 || c.Chaos >= 1 {
		return fmt.Errorf("--chaos must be at least 0 and below 1")
	}
	debug.SetGCPercent(sweepGCPercent)
	began, t := time.Now(), &tally{statuses: map[string]map[check.Status]int{}, cases: map[string]int{}}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for n := uint64(0); n < c.Seeds && (c.For == 0 || time.Since(began) < c.For); n++ {
		for _, path := range c.Scenarios {
			group.Go(func() error {
				name := fmt.Sprintf("%s --seed %d", path, c.First+n)
				verdict, err := c.simulate(path, c.First+n)
				if err != nil {
					return fmt.Errorf("%s: %w", name, err)
				}
				t.add(name, verdict)
				return nil
			})
		}
	}
	err := group.Wait()
	t.print(time.Since(began))
	if err == nil && t.failed > 0 {
		return fmt.Errorf("%d of %d runs failed; ringlab sim replays one", t.failed, t.runs)
	}
	return err
}

func (c *sweepCommand) simulate(path string, seed uint64) (*check.Verdict, error) {
	s, err := scenario.Load(path, scenario.Overrides{Seed: &seed, Width: c.Width})
	if err != nil {
		return nil, err
	}
	p, err := plan.New(s)
	if err != nil {
		return nil, err
	}
	options := simrun.Options{Workers: 1, Chaos: chaos(c.Chaos)}
	if options.Liar, err = liars.Simulated(p); err != nil {
		return nil, err
	}
	run, err := simrun.New(p, options)
	if err != nil {
		return nil, err
	}
	return check.Run(run.Finish())
}

// add prints a line for each promise that the run did not keep.
func (t *tally) add(run string, verdict *check.Verdict) {
	t.Lock()
	defer t.Unlock()
	kept := true
	for _, p := range verdict.Promises {
		if t.statuses[p.Name] == nil {
			t.statuses[p.Name] = map[check.Status]int{}
		}
		t.statuses[p.Name][p.Status]++
		t.cases[p.Name] += p.Checked
		if p.Failed() {
			kept = false
			fmt.Printf("%s: %s %s: %s\n", run, p.Name, p.Status, p.Examples[0])
		}
	}
	if t.runs++; !kept {
		t.failed++
	}
}

func (t *tally) print(took time.Duration) {
	const row = "%-24v %8v %10v %7v %10v %12v\n"
	fmt.Printf(row, "runs in which it was", check.Held, check.Unchecked, check.Broken, check.Undecided, "cases")
	for _, name := range slices.Sorted(maps.Keys(t.statuses)) {
		runs := t.statuses[name]
		fmt.Printf(row, name, runs[check.Held], runs[check.Unchecked], runs[check.Broken], runs[check.Undecided], t.cases[name])
	}
	fmt.Printf("%d runs, %d failed, in %v on %d cores\n", t.runs, t.failed, took.Round(time.Second), runtime.GOMAXPROCS(0))
}
