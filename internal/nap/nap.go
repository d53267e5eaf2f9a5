// Package nap has timers that wake a sleeping process only once.
//
// A Go timer takes two sleeps to ring, since the runtime's poller counts whole milliseconds, and the runtime's monitor
// thread wakes for it too, and then polls until the process is idle again. A peer does little between
// sleeps, so their number matters. See journal/fewer-sleeps.md.
package nap

import (
	"context"
	"sync"
	"time"
)

// Timer calls its function once the wait of the last Reset is over, and perhaps at other times. Stop ends it for good.
type Timer interface {
	Reset(wait time.Duration) bool
	Stop() bool
}

// Plain is a Timer of the runtime's, which needs no file and follows a test's false clock.
func Plain(ring func()) Timer { return time.AfterFunc(0, ring) }

// Pause waits on a timer of the runtime's, and reports whether ctx outlasted it.
func Pause(ctx context.Context, wait time.Duration) bool {
	select {
	case <-time.After(wait):
		return true
	case <-ctx.Done():
		return false
	}
}

// Bell holds one ring until it is taken.
type Bell chan struct{}

// NewBell has not rung.
func NewBell() Bell { return make(Bell, 1) }

// Ring never waits.
func (b Bell) Ring() {
	select {
	case b <- struct{}{}:
	default:
	}
}

type sleeper struct {
	Timer
	bell Bell
}

// idle has the sleepers that are not in use. A sync.Pool would drop them with their files open.
var idle struct {
	sync.Mutex
	sleepers []sleeper
}

// Sleep is time.Sleep on such a timer.
func Sleep(wait time.Duration) {
	if wait <= 0 {
		return
	}
	due, s := time.Now().Add(wait), takeSleeper()
	for s.Reset(wait); time.Now().Before(due); {
		<-s.bell
	}
	idle.Lock()
	defer idle.Unlock()
	idle.sleepers = append(idle.sleepers, s)
}

func takeSleeper() (s sleeper) {
	idle.Lock()
	defer idle.Unlock()
	if last := len(idle.sleepers) - 1; last >= 0 {
		s, idle.sleepers = idle.sleepers[last], idle.sleepers[:last]
		return s
	}
	bell := NewBell()
	return sleeper{New(bell.Ring), bell}
}
