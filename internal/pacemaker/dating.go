package pacemaker

import "time"

// A client dates its attempts by the arc's time, so a coordinator whose clock is steadily wrong does no
// harm. One that swings its blocks' times to and fro can have every attempt come out late or early, and
// hand out those receipts itself, so that no voter has an entry to time.

const (
	// swing is far less than it takes to make an attempt early, and far more than a block takes to come.
	swing = 15 * time.Second
	// maxSwings, each within swingLife of the last, are more than a pause or a corrected clock makes.
	maxSwings = 4
	swingLife = 30 * time.Second
)

// dating is how a coordinator's clock has stood against this voter's.
type dating struct {
	lead    time.Duration
	swings  int
	swungAt time.Duration
}

// Dated follows each proposal that has entries or moves the time, which was so far ahead of this voter's clock.
func (p *Pacemaker) Dated(lead time.Duration) {
	s, now := p.Machine.Reputation.of(p.Coordinator()), p.Host.Elapsed()
	if (lead - s.lead).Abs() < swing {
		return
	}
	if now-s.swungAt >= swingLife {
		s.swings = 0
	}
	s.dating = dating{lead: lead, swings: s.swings + 1, swungAt: now}
	p.Machine.Reputation.put(s)
	p.alarm.Within(0)
}

func (p *Pacemaker) swinging() bool {
	s := p.Machine.Reputation.of(p.Coordinator())
	return s.swings >= maxSwings && p.Host.Elapsed()-s.swungAt < swingLife
}
