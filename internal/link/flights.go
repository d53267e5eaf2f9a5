package link

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
)

const (
	firstTimeout = 300 * time.Millisecond
	// maxTimeout bounds the backoff, and so how long a healed path goes unused.
	maxTimeout = time.Second
)

// flight is a packet that awaits its acknowledgement.
type flight struct {
	number uint64
	sentAt time.Duration
	bytes  int
	pieces []piece
	// settled is set once it has arrived or is lost, and paced if it waited for its path's pacer.
	settled, paced bool
	uplink, path   mark
}

// flights is a session's packets in flight, in order, from the oldest that is not settled.
type flights struct {
	all   []flight
	bytes int
	// overdue is the last few that timed out. A late answer to one shows that the path has slowed.
	overdue []flight
	// last is the number of the last packet sent, and highest of those acknowledged.
	last, highest uint64
	// rtt includes the time for which the other end held its answer.
	rtt host.Pace
	// timeouts counts those since the last answer.
	timeouts int
}

func (f *flights) empty() bool { return len(f.all) == 0 }

// timeout has no floor like TCP's 200 ms.
func (s *session) timeout() time.Duration {
	rtt := s.flights.rtt
	switch {
	case rtt.Mean == 0 && s.relayed():
		return 2 * firstTimeout
	case rtt.Mean == 0:
		return firstTimeout
	}
	return rtt.Mean + max(4*rtt.Deviation, rtt.Mean/8+ackDelay)
}

// lostAt is when the oldest flight is given up.
func (f *flights) lostAt(s *session) time.Duration {
	if f.empty() {
		return never
	}
	oldest, wait := &f.all[0], s.timeout()
	switch {
	case oldest.number < f.highest: // it was overtaken
		wait = min(wait, f.rtt.Mean+max(2*f.rtt.Deviation, f.rtt.Mean/8))
	case len(f.all) > 2*ackEvery:
		wait *= 2 // later packets will tell sooner, and a growing queue must not look like loss
	}
	return oldest.sentAt + max(wait, min(wait<<min(max(f.timeouts-1, 0), 8), maxTimeout))
}

func (e *Endpoint) declareLosses(s *session, now time.Duration) {
	f, timedOut := &s.flights, false
	for !s.ended && f.lostAt(s) <= now {
		oldest := &f.all[0]
		e.settle(s, oldest, false, now)
		if oldest.number > f.highest {
			timedOut, f.overdue = true, append(f.overdue[max(len(f.overdue)-ackEvery+1, 0):], *oldest)
		}
		f.trim()
	}
	if timedOut {
		f.timeouts++
		s.pingOwed = s.pingOwed || s.stage == Hello && s.outbox.bytes > 0 && len(s.outbox.held) > 0 || !s.path.proved && s.outbox.bytes > 0 || !s.health.silent && s.outbox.bytes == 0
	}
}

func (e *Endpoint) takeAck(s *session, ack *Ack, at, now time.Duration) {
	f := &s.flights
	if ack.Highest > f.last {
		return
	}
	lowest := ack.Highest - min(ack.Highest, uint64(8*ack.SeenBytes))
	i, _ := slices.BinarySearchFunc(f.all, lowest, func(f flight, number uint64) int { return cmp.Compare(f.number, number) })
	for ; i < len(f.all) && f.all[i].number <= ack.Highest; i++ {
		flown := &f.all[i]
		if flown.settled || flown.number < ack.Highest && !ack.Seen.has(ack.Highest-flown.number-1) {
			continue
		}
		if flown.number == ack.Highest {
			e.time(s, flown, ack, at, now)
		} else if f.rtt.Mean == 0 {
			f.rtt.Measure(now - flown.sentAt)
		}
		e.settle(s, flown, true, now)
	}
	f.trim()
	if ack.Highest > f.highest {
		if i := slices.IndexFunc(f.overdue, func(f flight) bool { return f.number == ack.Highest }); i >= 0 {
			e.time(s, &f.overdue[i], ack, at, now)
		}
		f.overdue = slices.DeleteFunc(f.overdue, func(f flight) bool { return f.number <= ack.Highest })
		f.highest, f.timeouts = ack.Highest, 0
		e.answered(s, now)
	}
}

// time learns from the flight that an acknowledgement names. One answer after a long pause says little of the next.
func (e *Endpoint) time(s *session, f *flight, ack *Ack, at, now time.Duration) {
	s.flights.rtt.Measure(min(now-f.sentAt, max(maxTimeout, 2*s.flights.rtt.Mean)))
	e.observe(s, f, s.delay.queue(f.sentAt, at, ack), now)
}

func (e *Endpoint) settle(s *session, f *flight, arrived bool, now time.Duration) {
	f.settled = true
	s.flights.bytes -= f.bytes
	if !s.health.silent {
		e.countFate(s, f, arrived, now)
	}
	if !s.relayed() && s.stage != Hello {
		s.width.note(f, arrived, now)
	} else if s.relayed() && s.blamesRelay(f, arrived, now) {
		s.tryNextRelay(now)
	}
	for _, p := range f.pieces {
		if arrived {
			e.shardArrived(s, p, now)
		} else {
			e.shardLost(s, p, now)
		}
	}
	f.pieces = nil
}

func (f *flights) trim() {
	for len(f.all) > 0 && f.all[0].settled {
		f.all = f.all[1:]
	}
}
