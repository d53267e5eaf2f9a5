package host

import "time"

// Alarm is a timer that can be set again and again, and rings at the earliest time asked for.
type Alarm struct {
	host  Clock
	ring  func()
	timer Timer
	due   time.Duration
	off   bool
}

// NewAlarm makes an alarm that is not set.
func NewAlarm(h Clock, ring func()) *Alarm { return &Alarm{host: h, ring: ring} }

// Within makes the alarm ring after wait, unless it is set to ring sooner.
func (a *Alarm) Within(wait time.Duration) {
	due := a.host.Elapsed() + wait
	if a.off || a.timer != nil && a.due <= due {
		return
	}
	a.Clear()
	a.due = due
	a.timer = a.host.After(wait, func() {
		a.timer = nil
		a.ring()
	})
}

// Late is how long ago an alarm that is ringing was due.
func (a *Alarm) Late() time.Duration { return a.host.Elapsed() - a.due }

// Clear unsets the alarm.
func (a *Alarm) Clear() {
	if a.timer != nil {
		a.timer.Stop()
		a.timer = nil
	}
}

// Close unsets the alarm for good.
func (a *Alarm) Close() {
	a.Clear()
	a.off = true
}
