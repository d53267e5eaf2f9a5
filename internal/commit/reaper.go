package commit

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// reaper gets the overdue keys deleted that nobody asks for, so that they take no room. It searches its
// own copy of the arc when one is due, and sends a chore only if it finds any.
type reaper struct {
	of    *Finisher
	alarm *host.Alarm
	// leeway is how long an overdue key is left to the coordinator.
	leeway time.Duration
	search txn.ExpirySearch
	// slices counts those of this search that found no chore. The rest after it is in proportion.
	slices    int
	restUntil time.Duration
	delivery  errand
	// busyUntil is how long after its last write the arc is taken to have more.
	busyUntil time.Duration
}

func (r *reaper) start(f *Finisher) {
	*r = reaper{of: f, alarm: host.NewAlarm(f.host, r.work)}
	if !f.Leads() {
		r.leeway = txn.MaxSkew + f.delay
	}
	if txn.HasExpiries(f.state, f.arc) {
		r.alarm.Within(choreTime + r.leeway)
	}
}

// expect has a search made after some time, unless that is 0. The clock may be put forward meanwhile, so no wait is long.
func (r *reaper) expect(due wire.Time) {
	if h := r.of.host; due != 0 {
		wait := time.Duration(min(max(int64(due-wire.TimeOf(h.Now())), 0), txn.Memory.Milliseconds())) * time.Millisecond
		r.alarm.Within(max(wait+txn.ClockGrain+r.leeway, r.restUntil-h.Elapsed()))
	}
}

func (r *reaper) work() {
	f := r.of
	r.cancel()
	r.search.Gentle = f.host.Elapsed() < r.busyUntil
	now := wire.TimeOf(f.host.Now())
	ops := r.search.Advance(f.state, f.arc, wire.Clocks{Slow: now.Add(-r.leeway), Fast: now.Add(r.leeway)}, txn.RunSteps)
	if len(ops) == 0 {
		r.slices++
		r.carryOn(readEvery)
		return
	}
	r.restUntil = f.host.Elapsed() + choreTime
	r.alarm.Within(choreTime)
	chore := txn.Unsigned(wire.StepForget, wire.Txn{ID: host.NewID(f.host), Ops: ops})
	r.delivery = f.post.submit(f.arc.Start, chore, false, func(courier.Delivery) {
		r.delivery = nil
		r.alarm.Clear()
		r.carryOn(0)
	})
}

func (r *reaper) carryOn(pause time.Duration) {
	if r.search.Cursor != nil {
		r.alarm.Within(pause)
		return
	}
	r.restUntil = r.of.host.Elapsed() + choreTime + r.leeway + 4*time.Duration(r.slices)*readEvery
	r.expect(r.search.Soonest)
	r.search, r.slices = txn.ExpirySearch{}, 0
}

func (r *reaper) cancel() {
	if r.delivery != nil {
		r.delivery.Cancel()
		r.delivery = nil
	}
}

func (r *reaper) stop() {
	r.alarm.Close()
	r.cancel()
}
