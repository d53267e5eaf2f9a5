package main

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/plan"
	"github.com/lanternfield/ringcohort/internal/lab/record"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
)

// unanswered stands for the wait of a request that got no answer.
const unanswered = time.Duration(math.MaxInt64)

// ramp is the load's steps.
type ramp struct{ steps []*stage }

// stage is one step, and what was measured in its last two thirds.
type stage struct {
	rate float64
	// waits are by stream.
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
	s, wait := r.steps[since / *step], op.End-op.Due
	if s.outcomes == nil {
		s.outcomes = map[record.Outcome]int{}
	}
	if s.outcomes[op.Outcome]++; !op.Outcome.Answered() {
		wait = unanswered
	}
	s.waits[op.Stream] = append(s.waits[op.Stream], wait)
}

// schedule has each step's costs measured, and its coordinator frozen or lost.
func (r *ramp) schedule(world *simring.Ring, warmup time.Duration, hot *arc) {
	for i, s := range r.steps {
		from, before := warmup+r.start(i), map[*holder]uint64{}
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
				before[h] = h.Traffic().BytesOut
				h.reset()
			}
		})
		world.At(from+*step, func() { s.costs = costsOf(hot, before, s.rate) })
	}
}

func costsOf(hot *arc, before map[*holder]uint64, rate float64) string {
	seconds := (*step - *step/3).Seconds()
	requests, bytes, signatures, byKind := rate*seconds, 0.0, 0, map[string]int{}
	for _, h := range hot.holders {
		bytes, signatures = bytes+float64(h.Traffic().BytesOut-before[h]), max(signatures, h.signatures)
		for name, sent := range h.byKind {
			byKind[name] += sent
		}
	}
	line := fmt.Sprintf("each %.1f kB and %.1f signatures", bytes/requests/1000, float64(signatures)/requests)
	if h := hot.coordinator(); h != nil {
		line += fmt.Sprintf("; the coordinator sends %.0f of %.0f Mbit/s", float64(h.Traffic().BytesOut-before[h])*8e-6/seconds, h.mbit)
	}
	for _, name := range slices.Sorted(maps.Keys(byKind)) {
		if each := float64(byKind[name]) / requests; *verbose && each >= 100 {
			line += fmt.Sprintf("\n\t%6.0f B %s", each, name)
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
	return len(s.waits[0]) > 0 && !slices.ContainsFunc(s.waits[:], late)
}

func (s *stage) describe(p *plan.Plan) string {
	line := fmt.Sprintf("%5.0f/s:", s.rate)
	for i, waits := range s.waits {
		if len(waits) > 0 {
			share := shareInTime(waits)
			line += fmt.Sprintf(" %s %.1f%% in time, %s / %s ms;", p.Streams[i].Name, 100*share, millis(waits[len(waits)/2]), millis(waits[len(waits)*99/100]))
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
