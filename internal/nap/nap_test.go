package nap

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestATimerRingsForItsLastReset(t *testing.T) {
	for _, newTimer := range []func(func()) Timer{New, Plain} {
		bell := NewBell()
		timer := newTimer(bell.Ring)
		for wait := -time.Millisecond; wait < 2*time.Millisecond; wait += 50 * time.Microsecond {
			timer.Reset(time.Hour)
			due := time.Now().Add(wait)
			timer.Reset(wait)
			for rung := false; !rung; rung = !time.Now().Before(due) {
				select {
				case <-bell:
				case <-time.After(time.Minute):
					t.Fatalf("no ring after a wait of %v", wait)
				}
			}
		}
		timer.Stop()
	}
}

func TestSleepersDoNotWakeEachOther(t *testing.T) {
	var all sync.WaitGroup
	for i := range 8 {
		all.Go(func() {
			for range 20 {
				began, wait := time.Now(), time.Duration(i)*time.Millisecond
				Sleep(wait)
				assert.GreaterOrEqual(t, time.Since(began), wait)
			}
		})
	}
	all.Wait()
}
