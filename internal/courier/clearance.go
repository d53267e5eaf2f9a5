package courier

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// A client sends a voter a large write only once that has said that it has room. Otherwise many would share
// its downlink, all arrive too late, and leave their clients in doubt. It costs one round trip.

// largeBytes is the size from which voters treat a write as large.
const largeBytes = 16 << 10

// needsClearance is never true of a step that frees keys. In an overload it is of smaller writes too.
func (r *route) needsClearance(e *Errand, size int) bool {
	if !r.courier.client || e.kind != kindSubmit || e.entry.Step != wire.StepVote || e.entry.ShowsVotes() {
		return false
	}
	return size > broadcastBytes || e.large && r.flows[kindSubmit].crowd.strained(r.courier.host.Elapsed())
}

// requestToSend takes the voters that have yet to clear an errand out of those that it is queued for, and asks them.
func (r *route) requestToSend(e *Errand, size int) {
	uncleared := e.queued &^ e.cleared
	if e.cleared = 0; !r.needsClearance(e, size) {
		e.requested &^= uncleared
		return
	}
	m := &wire.RequestToSend{Position: e.at, Cohort: r.cohort.ID, Request: e.hash, Deadline: e.entry.Signed.Txns[0].Deadline, Bytes: uint32(size)}
	r.postMessage(&batch{to: uncleared, errands: []*Errand{e}}, m)
	e.queued, e.requested = e.queued&^uncleared, e.requested|uncleared
}

func (c *Courier) takeClearToSend(from wire.Key, m *wire.ClearToSend) {
	for e := c.waiting[m.Request]; e != nil; e = e.twin {
		r := e.route
		if r == nil || e.lookup != nil || r.cohort.ID != m.Cohort {
			continue
		}
		voter := r.seatOf(from) & e.requested
		e.requested, e.cleared, e.asked = e.requested&^voter, e.cleared|voter, e.asked&^voter
		r.ask(e, voter)
	}
}

// deniedRoom follows the coordinator's refusal, and reports whether it has seen to the errand. A write that waits for clearance asks
// again, and another voter too in case that was a lie. After half its life it ends, while it is still sure to have changed nothing.
func (r *route) deniedRoom(e *Errand, refusal *wire.Refusal) bool {
	if e.sent || e.requested&r.leader() == 0 {
		return false
	}
	t, now := &e.entry.Signed.Txns[0], r.courier.host.Elapsed()
	if now-e.born >= time.Duration(t.Deadline-t.Birth())*time.Millisecond/2 {
		delivery := r.delivery(e.cohort)
		delivery.Refusal, delivery.Unsent = refusal, true
		e.finish(delivery)
		return true
	}
	if !r.courier.afford(1) {
		return false
	}
	e.asked &^= r.leader() &^ e.queued
	if r.ask(e, r.leader()); r.flows[kindSubmit].crowd.mayAppeal(now) {
		r.ask(e, r.appealTo(e, 1, now, r.down()))
	}
	return true
}
