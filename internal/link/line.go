package link

import (
	"math"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// reach is until when a peer counts as sending to near peers, and to others. A liar can seem near, but cannot make another seem so.
type reach struct {
	nearUntil, farUntil time.Duration
	// far is the last of the others, or nil if it had no session. On a busy machine a near one's first round trips may be long.
	far *session
}

// noteReach follows each message, whose session may be nil. A peer that does not answer either way says nothing.
func (e *Endpoint) noteReach(s *session, to host.Addr, now time.Duration) {
	switch timed := s != nil && s.delay.timed; {
	case !e.isPeer || to.Link != 0:
	case timed && s.near():
		e.reach.nearUntil = now + blockedFor
	case timed || e.carrier.Connected(to):
		e.reach.far, e.reach.farUntil = s, now+blockedFor
	}
}

func (s *session) near() bool { return s.delay.timed && s.delay.leastRTT < nearRTT }

// local is as for host.LocalRate. The pacer then sends nothing, and so knows nothing.
func (e *Endpoint) local() bool {
	r, now := &e.reach, e.carrier.Elapsed()
	return now < r.nearUntil && (now >= r.farUntil || r.far != nil && r.far.near())
}

// LacksUDP reports whether no packet has been acknowledged lately, though some were wanted.
func (e *Endpoint) LacksUDP() bool {
	return !e.local() && e.fallback.answered < e.carrier.Elapsed()-blockedFor
}

// Backlog is how long the pacer will hold what is ready to leave, but for bulk.
func (e *Endpoint) Backlog() time.Duration { return e.backlogUpTo(math.MaxInt) }

// behind reports whether messages queue for longer than a burst explains. What can be spared then goes last, or not at all.
func (e *Endpoint) behind() bool {
	if now := e.carrier.Elapsed(); now >= e.uplink.judgedUntil {
		e.uplink.behind, e.uplink.judgedUntil = e.turns.waiting() && e.Backlog() > 2*mostTarget, now+burstTime
	}
	return e.uplink.behind
}

// BacklogFor is how long it will hold what is ready for one card. No other card sends more than that meanwhile.
// A member waits in the same way for its card's other sessions.
func (e *Endpoint) BacklogFor(grant *wire.Grant) time.Duration {
	own, bytesEach := e.accounts.byCard[grant.Card.Key], math.MaxInt
	if own == nil {
		return 0
	}
	if pass := grant.Pass(); pass != (wire.Key{}) {
		bytesEach = own.readyFor(pass)
	}
	return e.backlogUpTo(own.ready(Urgent, bytesEach) + own.ready(Normal, bytesEach))
}

func (a *account) ready(class Class, bytesEach int) (bytes int) {
	for _, s := range a.waiting[class] {
		bytes += min(s.readyBytes(class), bytesEach)
	}
	return bytes
}

func (a *account) readyFor(pass wire.Key) (bytes int) {
	for class := range Bulk {
		for _, s := range a.waiting[class] {
			if s.peer.ID == pass {
				bytes += s.readyBytes(class)
			}
		}
	}
	return bytes
}

func (s *session) readyBytes(class Class) int {
	return bytesOf(s.outbox.again[class]) + bytesOf(s.outbox.fresh[class])
}

func (e *Endpoint) backlogUpTo(bytesEach int) time.Duration {
	bytes := 0
	for class := range Bulk {
		for _, card := range e.turns.cards[class] {
			bytes += min(card.ready(class, math.MaxInt), bytesEach)
		}
	}
	u := &e.uplink.pacer
	burst := u.free - u.readyAt()
	return max(max(u.free-e.carrier.Elapsed(), 0)+u.span(bytes)-burst, 0)
}

// Pace is the bytes a second at which a backlog leaves. A burst can make the pacer's rate far too high for a while.
func (e *Endpoint) Pace() float64 {
	if e.local() {
		return host.LocalRate
	}
	return min(e.uplink.rate, e.uplink.capacity)
}

// Hope is the pacer's rate, which is only a cautious start until that has met a queue.
func (e *Endpoint) Hope() float64 {
	if !e.uplink.foundCapacity {
		return max(e.uplink.rate, hopedRate, e.Pace())
	}
	return max(e.uplink.rate, e.Pace())
}

// Queueing is the delay that the last packets met once they had left, as in a modem's queue.
func (e *Endpoint) Queueing() time.Duration { return e.uplink.last.queue }

// Loss implements host.Line. A queue that has been full from the start shows no delay, and only this.
func (e *Endpoint) Loss() float64 { return e.uplink.overtaken }

func bytesOf(pieces []piece) (bytes int) {
	for _, p := range pieces {
		if !p.finished() {
			bytes += (p.end - p.index) * p.size()
		}
	}
	return bytes
}
