package main

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/plan"
	"github.com/lanternfield/ringcohort/internal/lab/record"
	"github.com/lanternfield/ringcohort/internal/lab/scenario"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
)

// unanswered stands for the wait of a request that got no answer.
const unanswered = time.Duration(math.MaxInt64)

// ramp is the load's steps.
type ramp struct {
	steps []*stage
	plan  *plan.Plan
}

// stage is one step, and what was measured in its last two thirds.
type stage struct {
	rate float64
	// waits are those of writes, and of reads.
	waits    [2][]time.Duration
	outcomes map[record.Outcome]int
	costs    string
}

// start is when a step begins, from the end of the warm-up.
func (r *ramp) start(i int) time.Duration { return *settle + time.Duration(i)*(*step) }

func (r *ramp) note(op *record.Op) {
	since := op.Due - *settle
	if op.Phase != record.Traffic || since < 0 || since%*step < *step/3 {
		return
	}
	stream, column := &r.plan.Streams[op.Stream], 0
	if stream.Watch.Duration > 0 {
		return
	} else if stream.Op == scenario.Get || stream.Name == beside {
		column = 1
	}
	s, wait := r.steps[since / *step], op.End-op.Due
	if s.outcomes == nil {
		s.outcomes = map[record.Outcome]int{}
	}
	if s.outcomes[op.Outcome]++; !op.Outcome.Answered() {
		wait = unanswered
	}
	s.waits[column] = append(s.waits[column], wait)
}

// schedule has each step's costs measured, and its coordinator frozen or lost.
func (r *ramp) schedule(world *simring.Ring, warmup time.Duration, hot *arc) {
	for i, s := range r.steps {
		from, before := warmup+r.start(i), map[*holder]sim.Traffic{}
		world.At(from, func() {
			if h := hot.coordinator(); h != nil && i > 0 && i <= *freezes {
				h.Freeze()
				world.At(from+time.Second, h.Thaw)
			}
		})
		world.At(from+*step/3, func() {
			if h := hot.coordinator(); h != nil && i > 0 && i <= *losses {
				h.PowerOff()
			}
			for _, h := range hot.holders {
				before[h] = h.Traffic()
				h.reset()
			}
		})
		world.At(from+*step, func() { s.costs = costsOf(hot, before, s.rate) })
	}
}

func costsOf(hot *arc, before map[*holder]sim.Traffic, rate float64) string {
	seconds := (*step - *step/3).Seconds()
	mbit := func(h *holder) float64 { return float64(h.Traffic().BytesOut-before[h].BytesOut) * 8e-6 / seconds }
	packets := func(h *holder) float64 { return float64(h.Traffic().PacketsOut-before[h].PacketsOut) / seconds }
	var allMbit, allPackets, fullest float64
	signatures, byKind, leader := 0, map[string]int{}, hot.coordinator()
	for _, h := range hot.holders {
		allMbit, allPackets, signatures = allMbit+mbit(h), allPackets+packets(h), max(signatures, h.signatures)
		if h != leader {
			fullest = max(fullest, mbit(h)/h.mbit)
		}
		for name, sent := range h.byKind {
			byKind[name] += sent
		}
	}
	line := fmt.Sprintf("each %.1f kB, %.1f packets and %.1f signatures", allMbit*125/rate, allPackets/rate, float64(signatures)/rate/seconds)
	if leader == nil {
		return line
	}
	line += fmt.Sprintf("; the coordinator sends %.1f of %.0f Mbit/s in %.0f packets, the next %.0f%%", mbit(leader), leader.mbit, packets(leader), 100*fullest)
	for _, name := range slices.Sorted(maps.Keys(byKind)) {
		if all := float64(byKind[name]) / seconds / 1000; *verbose && all >= 5 {
			line += fmt.Sprintf("\n\t%-14s %6.0f kB/s, of which the coordinator's %6.0f in %5.0f messages", name, all,
				float64(leader.byKind[name])/seconds/1000, float64(leader.messages[name])/seconds)
		}
	}
	return line
}

// shareInTime sorts the waits.
func shareInTime(waits []time.Duration) float64 {
	slices.Sort(waits)
	count, _ := slices.BinarySearch(waits, *limit)
	return float64(count) / float64(len(waits))
}

func (s *stage) inTime() bool {
	late := func(waits []time.Duration) bool { return len(waits) > 0 && shareInTime(waits) < 0.99 }
	return len(s.outcomes) > 0 && !slices.ContainsFunc(s.waits[:], late)
}

func (s *stage) describe() string {
	line := fmt.Sprintf("%5.0f/s:", s.rate)
	for i, waits := range s.waits {
		if len(waits) > 0 {
			share := shareInTime(waits)
			line += fmt.Sprintf(" %s %.2f%% in time, %s / %s ms;", []string{"writes", map[bool]string{false: "reads", true: "small writes"}[*kind == "large"]}[i], 100*share, millis(waits[len(waits)/2]), millis(waits[len(waits)*99/100]))
		}
	}
	if *verbose {
		line += fmt.Sprint(" ", s.outcomes, ";")
	}
	return line + " " + s.costs
}

func millis(wait time.Duration) string {
	if wait == unanswered {
		return "∞"
	}
	return fmt.Sprint(wait.Milliseconds())
}
