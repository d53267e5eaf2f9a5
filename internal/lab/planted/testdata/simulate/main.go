// Simulate runs a scenario and writes its reports. It is much quicker to link than ringlab.
package main

import (
	"log"
	"os"
	"strconv"

	"github.com/lanternfield/ringcohort/internal/lab/plan"
	"github.com/lanternfield/ringcohort/internal/lab/report"
	"github.com/lanternfield/ringcohort/internal/lab/scenario"
	"github.com/lanternfield/ringcohort/internal/lab/simrun"
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	p := must(plan.New(must(scenario.Load(os.Args[1], scenario.Overrides{Width: scenario.Narrow, Seed: new(must(strconv.ParseUint(os.Args[3], 10, 64)))}))))
	run := must(simrun.New(p, simrun.Options{}))
	if err := report.Publish(run.Finish(), os.Args[2], os.Stdout); err != nil {
		log.Fatal(err)
	}
}
