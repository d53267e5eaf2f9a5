package main

import (
	"fmt"
	"maps"
	"slices"
)

// This file judges what single rounds measured, and what the stewards' commands said and did.

// figure is a number for which the manual gives bounds.
type figure struct {
	Promise, What    string
	Least, Got, Most float64
}

const unbounded = 1e15

// measure records a figure.
func (t *trial) measure(promise string, least, got, most float64, format string, args ...any) {
	f := figure{promise, fmt.Sprintf(format, args...), least, got, most}
	say("%s: %s: %.5g", promise, f.What, got)
	t.note(func(e *evidence) { e.Figures = append(e.Figures, f) })
}

// headcount is how many of an arc's voters the harness was running, and whether the one in the last seat was among them.
type headcount struct {
	Up, Voters int
	LastUp     bool `json:",omitempty"`
}

func (h headcount) spare() int { return (h.Voters - 1) / 3 }
func (h headcount) out() bool  { return h.Voters-h.Up > h.spare() }

func (h headcount) majority() bool { return 2*h.Up > h.Voters || 2*h.Up == h.Voters && h.LastUp }

// states are what `health` may call the arc, with "" for healthy.
func (h headcount) states() []string {
	switch {
	case h.Up == 0: // a standby may answer
		return []string{"out", "silent"}
	case h.out():
		return []string{"out"}
	case 2*(h.Voters-h.Up) >= h.spare():
		return []string{"at_risk"}
	}
	return []string{""}
}

// checkup is one run of `health`.
type checkup struct {
	Arcs   map[string]headcount
	Later  map[string]headcount // as it ended, since an arc that serves may replace its dead voters meanwhile
	States map[string]string    // of the arcs that it did not call healthy
	Status int
}

func (c checkup) hadArcAtRisk() bool {
	for arc, h := range c.Arcs {
		if later, ok := c.Later[arc]; h.states()[0] == "at_risk" && (!ok || later.states()[0] == "at_risk") {
			return true
		}
	}
	return false
}

// rescue is one run of `recover --all`.
type rescue struct {
	Arcs                map[string]headcount
	DryRun              bool
	Recovered           map[string]bool // those that then served in a new generation
	Status, Checkpoints int
}

func checkRounds(e *evidence, v verdicts) {
	for _, f := range e.Figures {
		v.check(f.Promise, f.Least <= f.Got && f.Got <= f.Most, "%s: %.5g, and not from %.5g to %.5g", f.What, f.Got, f.Least, f.Most)
	}
	for _, c := range e.Checkups {
		status := 0
		for arc, h := range c.Arcs {
			want := h.states()
			if later, ok := c.Later[arc]; ok {
				want = append(want, later.states()...)
			}
			if h.out() {
				status = 75
			}
			v.check("health_is_true", slices.Contains(want, c.States[arc]), "%s is called %q, with %+v", arc, c.States[arc], h)
		}
		v.check("health_is_true", c.Status == status, "%+v", c)
	}
	if len(e.Checkups) > 0 {
		v.check("round_reached_its_case", slices.ContainsFunc(e.Checkups, checkup.hadArcAtRisk), "no arc was at risk throughout a run of `health`")
	}
	for _, r := range e.Rescues {
		status, checkpoints := 0, 0
		for arc, h := range r.Arcs {
			due := h.out() && h.majority() && !r.DryRun
			v.check("recovers_all_that_it_may", r.Recovered[arc] == due, "%s: %+v", arc, r)
			if due {
				checkpoints = 1
			} else if !h.majority() {
				status = 75
			}
		}
		v.check("recovers_all_that_it_may", (r.Status == status || r.DryRun) && r.Checkpoints == checkpoints, "its status or checkpoints: %+v", r)
	}
}

func spoilRounds(real *evidence) (all []spoiling) {
	last := map[string]int{}
	for i, f := range real.Figures {
		last[f.Promise] = i
	}
	for _, promise := range slices.Sorted(maps.Keys(last)) {
		all = append(all, spoiling{"a figure just out of bounds", promise, func(e *evidence) {
			f := e.Figures[last[promise]]
			if f.Got = f.Most + 1; f.Most == unbounded {
				f.Got = f.Least - 1
			}
			e.Figures = append(e.Figures, f)
		}})
	}
	if len(real.Checkups) > 0 {
		outage := func(e *evidence) *checkup { return firstOf(e.Checkups, func(c checkup) bool { return c.Status == 75 }) }
		all = append(all, []spoiling{
			{"an arc that is out and called healthy", "health_is_true", func(e *evidence) { outage(e).States = nil }},
			{"no arc is ever called at risk", "health_is_true", func(e *evidence) {
				for _, c := range e.Checkups {
					maps.DeleteFunc(c.States, func(_, state string) bool { return state == "at_risk" })
				}
			}},
			{"an outage with status 0", "health_is_true", func(e *evidence) { outage(e).Status = 0 }},
		}...)
	}
	if n := len(real.Rescues) - 1; n >= 0 {
		recoverEvery := func(r *rescue) {
			for arc := range r.Arcs {
				r.Recovered[arc] = true
			}
		}
		all = append(all, []spoiling{
			{"a dry run that recovers", "recovers_all_that_it_may", func(e *evidence) { recoverEvery(firstOf(e.Rescues, func(r rescue) bool { return r.DryRun })) }},
			{"a recovery from too few survivors", "recovers_all_that_it_may", func(e *evidence) { recoverEvery(&e.Rescues[n]) }},
			{"an arc that is left out", "recovers_all_that_it_may", func(e *evidence) { clear(e.Rescues[n].Recovered) }},
		}...)
	}
	return all
}
