package courier

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// A large answer takes longer to leave a home uplink than a read is given. Asking again would have
// every voter send it too, so a voter says that it is coming. That is heeded once for each errand,
// and not from a voter whose last such word led to no large answer.

// answerWaitPerByte is twice what 10 Mbit/s needs.
const answerWaitPerByte = 1600 * time.Nanosecond

// promise is what an errand has been told is coming.
type promise struct {
	by    seats
	bytes int
}

// promises is what a route has been told.
type promises struct {
	// due is when all the answers should have come, one after another.
	due    time.Duration
	broken seats
}

func (c *Courier) takeComing(from wire.Key, m *wire.Coming) {
	now, counted := c.host.Elapsed(), false
	for e := c.waiting[m.Query]; e != nil; e = e.twin {
		r := e.route
		if e.kind != kindRead || r == nil || e.lookup != nil || e.promise.by != 0 {
			continue
		}
		p, voter := &r.promises, r.seatOf(from)
		if voter&e.asked&^p.broken == 0 {
			continue
		}
		if !counted {
			p.due, counted = min(max(p.due, now)+time.Duration(m.Bytes)*answerWaitPerByte, now+longestSending), true
		}
		e.promise, e.due = promise{voter, int(m.Bytes)}, max(e.due, p.due+r.patience(kindRead))
	}
}

// OnWelcome has a function called, once at most, if a voter says that no other large entry is ahead of this one.
func (e *Errand) OnWelcome(call func()) { e.welcomed = call }

func (c *Courier) takeWelcome(from wire.Key, body wire.Hash) {
	for e := c.waiting[body]; e != nil; e = e.twin {
		if call := e.welcomed; call != nil && e.route != nil && e.route.seatOf(from)&e.asked != 0 {
			e.welcomed = nil
			call()
			return
		}
	}
}

// keepPromise takes in a proved answer that a voter has sent.
func (r *route) keepPromise(e *Errand, voter seats, answer *wire.Answer) {
	size := answer.Msgsize()
	if size >= e.promise.bytes/2 {
		e.promise = promise{}
	}
	if size > broadcastBytes {
		r.promises.broken &^= voter
	}
}
