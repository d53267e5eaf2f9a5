package spent

import (
	"fmt"
	"strings"
	"time"

	"github.com/lanternfield/ringcohort/internal/ring"
)

// Call says where one call's time went. Its parts add up to all of it, from when the client took the request.
type Call struct {
	// Finding is looking the arc up, and asking it for the time or for a sign of life.
	Finding time.Duration
	// Retrying is earlier attempts, which met busy keys or a wrong clock.
	Retrying time.Duration
	// Waiting is for the call's other arcs, or for a locked key, before the last arc was asked.
	Waiting time.Duration
	// Reaching is trying voters that turned out not to coordinate, or not to answer.
	Reaching time.Duration
	// InArc is from when the coordinator was first sent the request. It includes the way there and back.
	InArc time.Duration
	// Arc answered last, or did not answer. Tag is what that arc knew the request by.
	Arc ring.Arc
	Tag Tag
	// Resends counts the waits for that arc that ran out, and the links to it that broke.
	Resends int
}

// Total is the sum of the parts.
func (c Call) Total() time.Duration { return c.Finding + c.Retrying + c.Waiting + c.Reaching + c.InArc }

// String names the parts that took a millisecond or more.
func (c Call) String() string {
	var parts []string
	add := func(took time.Duration, what string) {
		if took >= time.Millisecond {
			parts = append(parts, fmt.Sprint(took.Round(time.Millisecond), " ", what))
		}
	}
	add(c.Finding, "finding the arc")
	add(c.Retrying, "in earlier attempts")
	add(c.Waiting, "waiting for other arcs or a lock")
	add(c.Reaching, "reaching the coordinator")
	add(c.InArc, "in arc "+c.Arc.String())
	if len(parts) == 0 {
		return "under 1ms"
	}
	return strings.Join(parts, ", ")
}

// Leg is one request to one arc, by the client's clock.
type Leg struct {
	Arc ring.Arc
	Tag Tag
	// Sent is when it first left, and Reached when it first left for the voter that now seems to coordinate. Both need Left.
	Began, Sent, Reached time.Duration
	Left                 bool
	Resends              int
}

// Stopwatch follows one call. A nil one does nothing.
type Stopwatch struct {
	began, first, last time.Duration
	attempted, heard   bool
	leg                Leg
}

// Start begins a call.
func Start(now time.Duration) Stopwatch { return Stopwatch{began: now} }

// Attempt follows each time that the request is put to its arcs afresh.
func (w *Stopwatch) Attempt(now time.Duration) {
	if w == nil {
		return
	}
	if !w.attempted {
		w.first = now
	}
	w.last, w.attempted, w.heard = now, true, false
}

// Heard follows each arc's answer, or its failure to give one. The last counts.
func (w *Stopwatch) Heard(leg Leg) {
	if w != nil {
		w.leg, w.heard = leg, true
	}
}

// Stop gives the call's parts.
func (w *Stopwatch) Stop(now time.Duration) Call {
	c, at := Call{Arc: w.leg.Arc, Tag: w.leg.Tag, Resends: w.leg.Resends}, w.began
	until := func(end time.Duration) time.Duration {
		took := max(min(end, now)-at, 0)
		at += took
		return took
	}
	if !w.attempted {
		c.Finding = until(now)
		return c
	}
	c.Finding = until(w.first)
	c.Retrying = until(w.last)
	switch {
	case !w.heard:
	case w.leg.Left:
		c.Waiting = until(w.leg.Began)
		c.Finding += until(w.leg.Sent)
		c.Reaching = until(w.leg.Reached)
	default:
		c.Waiting = until(w.leg.Began)
		c.Finding += until(now)
	}
	c.InArc = until(now)
	return c
}
