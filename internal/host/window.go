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
	// done is all the work that has ended. The last of it began at doneBegan, and ended at doneAt.
	done              int
	doneBegan, doneAt time.Duration
	// shrunkAt is when a flight was last late. Those that began before then met the same delay.
	shrunkAt time.Duration
}

// Flight is one batch of work.
type Flight struct {
	began time.Duration
	work  int
	// before had been done at since, and the work that is ahead of this was sent over spread.
	before        int
	since, spread time.Duration
}

// Begin follows the sending of some work, which may be alone in flight.
func (w *Window) Begin(work int, alone bool, now time.Duration) Flight {
	if alone {
		w.doneBegan, w.doneAt = now, now
	}
	return Flight{now, work, w.done, w.doneAt, now - w.doneBegan}
}

// End takes in a flight that is done, or that has been given up.
func (w *Window) End(f Flight, took, now time.Duration) {
	w.done, w.doneBegan, w.doneAt = w.done+f.work, f.began, now
	done := w.done - f.before
	if f.work*maxGrowth < done { // its time is mostly that of others, which speak for themselves
		return
	}
	late := took > w.span && f.began >= w.shrunkAt
	switch {
	case w.base == 0:
		w.base = took
	case late && w.Size <= w.Least: // less work has not mended the delay
		w.base = min(took, 2*w.base)
	case done <= w.Least || took < w.base:
		w.base += (min(took, w.base+w.Slack) - w.base) / 4
	}
	w.span = w.base*3/2 + w.Slack
	// Flights that were held up end together, which must not pass for speed.
	fit := int(float64(done) * min(float64(w.span)/float64(max(now-f.since, f.spread, took, 1)), maxGrowth))
	if took <= w.span {
		w.Size = max(w.Size, fit)
	} else if late { // it may only have met a pause, so it takes off no more than it carried
		w.Size, w.shrunkAt = min(w.Size, max(fit, w.Size-done, w.Size/2, w.Least)), now
	}
}

// Backlog is how much more may wait for a place in it.
func (w *Window) Backlog() int {
	return int(float64(w.Size) * max(float64(backlogTime)/float64(cmp.Or(w.span, backlogTime)), 2))
}
