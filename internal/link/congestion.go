package link

import "time"

// A pacer keeps a share of its rate whatever the queue, so that another program's upload cannot starve it. A hundred
// clients that each do so overflow a peer's downlink, and the cohort's own messages are lost with theirs. So while a path
// is strained and its peer says that it is crowded, a client also keeps to a window there, which yields to any queue.

const (
	leastCongested = 2 * MaxBytes
	// A session that began behind a full queue cannot see it until it has drained. So for blindTime, floodLoss is
	// congestion even with none. It may be the line's own, and so leaves leastFlooded.
	blindTime    = 4 * time.Second
	floodLoss    = 3 * lineLoss
	leastFlooded = 6 * MaxBytes
)

// congestion bounds the bytes that a client has in flight on one path. Urgent messages pass it.
type congestion struct {
	// window is 0 for no bound.
	window int
	// crowdedUntil is how long the peer's word that its downlink overflows is remembered.
	crowdedUntil time.Duration
	// A round ends with the fate of a packet after roundEnd.
	roundEnd uint64
	round
}

type round struct {
	arrivedBytes int
	lost         bool
	// timed is whether any packet was, and drained whether one met no queue. A client's own bursts leave gaps.
	timed, drained bool
}

func (r *round) time(queue time.Duration) { r.timed, r.drained = true, r.drained || queue < mostTarget }

func (s *session) congested() bool {
	return s.congestion.window != 0 && s.flights.bytes >= s.congestion.window
}

// fitWindow takes in a packet's fate.
func (s *session) fitWindow(f *flight, arrived bool, now time.Duration) {
	c := &s.congestion
	if arrived {
		c.arrivedBytes += f.bytes
	} else {
		c.lost = true
	}
	if f.number <= c.roundEnd || !c.timed {
		return
	}
	switch {
	case now >= min(s.strainedUntil, c.crowdedUntil):
		c.window = 0
	case c.lost && !c.drained:
		c.window = max(c.arrivedBytes/2, leastCongested)
	case c.lost && s.delay.loss > floodLoss && now-s.born < blindTime:
		c.window = max(c.arrivedBytes/2, leastFlooded)
	case c.window != 0 && c.drained:
		c.window += max(c.arrivedBytes/4, MaxBytes)
	}
	c.roundEnd, c.round = s.flights.last, round{}
}
