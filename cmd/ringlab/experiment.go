package main

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/lanternfield/ringcohort/internal/lab/check"
	"github.com/lanternfield/ringcohort/internal/lab/plan"
	"github.com/lanternfield/ringcohort/internal/lab/record"
	"github.com/lanternfield/ringcohort/internal/lab/report"
	"github.com/lanternfield/ringcohort/internal/lab/scenario"
)

const maxLoad = 1000

// experiment is the arguments that every way of running a scenario takes.
type experiment struct {
	Scenario           string `arg:"" help:"Scenario file." type:"existingfile"`
	Out                string `required:"" help:"Directory for the record and the reports." placeholder:"DIR"`
	scenario.Overrides `embed:""`
	Load               float64 `default:"1" help:"Multiply every stream's rate by this." placeholder:"X"`
	MaxOps             uint32  `help:"Keep about this many requests for the checker, if that is more than the scenario's record.max_ops." placeholder:"N"`
}

// plan also makes the output directory, so that a bad one is found before the run.
func (e *experiment) plan() (*plan.Plan, error) {
	s, err := scenario.Load(e.Scenario, e.Overrides)
	if err != nil {
		return nil, err
	}
	if err := check.Validate(s); err != nil {
		return nil, fmt.Errorf("%s: %w", e.Scenario, err)
	}
	if !(e.Load > 0 && e.Load <= maxLoad) {
		return nil, fmt.Errorf("--load must be above 0, and at most %d", maxLoad)
	}
	for i := range s.Streams {
		s.Streams[i].PerPeer *= e.Load
	}
	s.Record.MaxOps = max(s.Record.MaxOps, int(e.MaxOps))
	p, err := plan.New(s)
	if err != nil {
		return nil, err
	}
	return p, os.MkdirAll(e.Out, 0o755)
}

// conclude saves a run's record, and fails unless every promise held.
func (e *experiment) conclude(r *record.Record) error {
	if err := r.Save(filepath.Join(e.Out, record.FileName)); err != nil {
		return err
	}
	return report.Publish(r, e.Out, os.Stdout)
}
