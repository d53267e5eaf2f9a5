package check

import (
	"fmt"
	"slices"
)

// maxExamples bounds what is kept of a promise's violations.
const maxExamples = 5

// Status is the verdict on one promise.
type Status string

// The verdicts.
const (
	Held   Status = "held"
	Broken Status = "broken"
	// Undecided means that a search ran out of steps, or that the machine stalled. It fails the run, as Broken does.
	Undecided Status = "undecided"
	// Unchecked means that the run never put the promise to the test. That fails it only if the
	// scenario exercises the promise.
	Unchecked Status = "unchecked"
)

// Promise is what the record shows of one promise.
type Promise struct {
	Name   string `json:"-"`
	Says   string `json:"says"`
	Status Status `json:"status"`
	// Checked counts the cases that were decided, violations included. Unit says what a case is.
	Checked    int    `json:"checked"`
	Unit       string `json:"unit"`
	Violations int    `json:"violations"`
	Undecided  int    `json:"undecided"`
	// Skipped counts the cases that the record has too little of to judge.
	Skipped int `json:"skipped"`
	// Coverage is the share of all the cases that were Checked, or 0 if there were none.
	Coverage float64  `json:"coverage"`
	Examples []string `json:"examples,omitempty"`
	// Exercised is whether the scenario was written to put the promise to the test.
	Exercised bool `json:"exercised,omitzero"`
}

// Failed reports whether the promise fails the run.
func (p *Promise) Failed() bool { return p.Status != Held && (p.Status != Unchecked || p.Exercised) }

func (p *Promise) pass() { p.Checked++ }

func (p *Promise) skip() { p.Skipped++ }

func (p *Promise) fail(format string, args ...any) {
	p.Checked++
	p.Violations++
	p.example(format, args...)
}

func (p *Promise) giveUp(format string, args ...any) {
	p.Undecided++
	p.example(format, args...)
}

func (p *Promise) example(format string, args ...any) {
	if len(p.Examples) < maxExamples {
		p.Examples = append(p.Examples, fmt.Sprintf(format, args...))
	}
}

// add counts in what another part of the record showed.
func (p *Promise) add(part *Promise) {
	p.Checked += part.Checked
	p.Violations += part.Violations
	p.Undecided += part.Undecided
	p.Skipped += part.Skipped
	p.Examples = slices.Concat(p.Examples, part.Examples)
	p.Examples = p.Examples[:min(len(p.Examples), maxExamples)]
}

func (p *Promise) conclude() {
	p.Coverage = float64(p.Checked) / float64(max(1, p.Checked+p.Undecided+p.Skipped))
	switch {
	case p.Violations > 0:
		p.Status = Broken
	case p.Undecided > 0:
		p.Status = Undecided
	case p.Checked > 0:
		p.Status = Held
	default:
		p.Status = Unchecked
		if p.Exercised {
			p.example("the scenario exercises this promise, and the run had no case of it")
		}
	}
}
