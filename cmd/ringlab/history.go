package main

import (
	"errors"
	"fmt"
	"math"

	"github.com/lanternfield/ringcohort/internal/lab/plan"
	"github.com/lanternfield/ringcohort/internal/lab/record"
	"github.com/lanternfield/ringcohort/internal/lab/report"
	"github.com/lanternfield/ringcohort/internal/safefile"
)

type historyFlag struct {
	// History lets other tools judge or chart a run; the gain was not measured. It is off because the file grows with every
	// request. Turn it on to study one run. No journal entry covers it.
	History string `help:"Write every request, and every peer's samples, to this file as JSON Lines. It lifts record.max_ops." placeholder:"FILE"`
}

// recording carries out a plan and concludes it. It opens the history first, so that a bad path costs no run.
func (h *historyFlag) recording(e *experiment, p *plan.Plan, carryOut func() (*record.Record, error)) error {
	var draft *safefile.Draft
	if h.History != "" {
		var err error
		if draft, err = safefile.Begin(h.History, 0o644); err != nil {
			return fmt.Errorf("--history: %w", err)
		}
		defer draft.Discard()
		p.Record.MaxOps, p.Sample = math.MaxInt, 1
	}
	result, err := carryOut()
	if err != nil {
		return err
	}
	if draft != nil {
		err = report.WriteHistory(result, draft)
		if err == nil {
			err = draft.Commit()
		}
	}
	return errors.Join(err, e.conclude(result))
}
