package load

import (
	"runtime"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
)

// stallProbe is how often a process is asked whether it can run at all.
const stallProbe = sweepPause / 10

// stallWatch finds the times in which the machine did not run the process: a timer was late, and by more than its cores
// were busy with its own work. So a client that starves its own process is still to blame.
type stallWatch struct {
	loop     *Loop
	cores    time.Duration
	requests int
	timer    host.Timer
	// due is when the timer should fire, and cpu what had been used when it was set.
	due, cpu time.Duration
	past     []stall
}

type stall struct{ end, length time.Duration }

// watchStalls lasts until release. It gives nil, which finds no stalls, for a clock that cannot tell.
func watchStalls(clock Clock) *stallWatch {
	l, inRealTime := clock.(*Loop)
	if !inRealTime || l.CPU == nil {
		return nil
	}
	if l.stalls == nil {
		l.stalls = &stallWatch{loop: l, cores: time.Duration(runtime.GOMAXPROCS(0))}
		l.stalls.set()
	}
	l.stalls.requests++
	return l.stalls
}

func (w *stallWatch) release() {
	if w == nil {
		return
	}
	if w.requests--; w.requests == 0 {
		w.timer.Stop()
		w.loop.stalls = nil
	}
}

func (w *stallWatch) set() {
	w.due, w.cpu = w.loop.Elapsed()+stallProbe, w.loop.CPU()
	w.timer = w.loop.After(stallProbe, func() {
		if s := w.present(); s.length > 0 {
			w.past = append(w.past, s)
		}
		w.set()
	})
}

func (w *stallWatch) present() stall {
	now := w.loop.Elapsed()
	return stall{now, max(0, now-w.due-(w.loop.CPU()-w.cpu)/w.cores)}
}

func (w *stallWatch) since(from time.Duration) (stalled time.Duration) {
	if w == nil || w.loop.Elapsed() <= from {
		return 0
	}
	for _, s := range slices.Backward(append(w.past, w.present())) {
		if s.end <= from {
			break
		}
		stalled += min(s.length, s.end-from)
	}
	return stalled
}
