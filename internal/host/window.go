package host

import (
	"cmp"
	"time"
)

const (
	// maxGrowth bounds how much more may be in flight than ever has been.
	maxGrowth = 8
	// backlogTime is enough to ride out a burst, and leaves most of a request's time for its rounds.
	backlogTime = time.Second
)

// Window is how much work may be in flight: what has lately been done in the time that a little takes, and some slack.
// So work queues for no more than that slack behind an uplink, a processor or a disk, whichever is the limit, and the
// rest waits where it can still be refused.
type Window struct {
	// Size is in the caller's unit, and stays at Least or more.
	Size, Least int
	// Slack is the queueing that it allows, beside half of the time that a little takes.
	Slack time.Duration

	// base is how long a flight takes beside no more than Least, and span how long one may take.
	base, span time.Duration
	// done is all the work that has ended, the last of it at doneAt.
	done   int
	doneAt time.Duration
	// lateFit is the size that the last flight asked for if it was late, which was at lateAt.
	lateFit int
	lateAt  time.Duration
}

// Flight is one batch of work.
type Flight struct {
	began time.Duration
	work  int
	// before had been done at since.
	before int
	since  time.Duration
}

// Begin follows the sending of some work, which may be alone in flight.
func (w *Window) Begin(work int, alone bool, now time.Duration) Flight {
	if alone {
		w.doneAt = now
	}
	return Flight{now, work, w.done, w.doneAt}
}

// End takes in a flight that is done, or that has been given up.
func (w *Window) End(f Flight, took, now time.Duration) {
	w.done, w.doneAt = w.done+f.work, now
	done := w.done - f.before
	switch {
	case w.base == 0, w.lateFit != 0 && w.Size <= w.Least && f.began >= w.lateAt: // less work has not mended the delay
		w.base = took
	case done <= w.Least || took < w.base:
		w.base += (min(took, w.base+w.Slack) - w.base) / 4
	}
	w.span = w.base*3/2 + w.Slack
	fit := int(float64(done) * min(float64(w.span)/float64(max(now-f.since, took, 1)), maxGrowth))
	switch {
	case took <= w.span:
		w.Size, w.lateFit = max(w.Size, fit), 0
	case f.began < w.lateAt: // it met the same delay as the last
	default:
		// Alone, it could have met a pause. So it takes no more off than it carried, and half at most.
		spared := cmp.Or(w.lateFit, max(w.Size-done, w.Size/2))
		w.Size, w.lateFit, w.lateAt = min(w.Size, max(fit, spared, w.Least)), max(fit, w.Least), now
	}
}

// Backlog is how much more may wait for a place in it.
func (w *Window) Backlog() int {
	return int(float64(w.Size) * max(float64(backlogTime)/float64(cmp.Or(w.span, backlogTime)), 2))
}
