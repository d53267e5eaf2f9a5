package pacemaker

import "time"

// On a busy machine a coordinator's messages wait in the voter's own queue, and those of its
// neighbours are likely to be waiting too. Replacing the coordinator mends none of that. A voter
// tells by how late its own alarms ring, so a coordinator's slowness alone earns it nothing.

const (
	// maxLateness keeps one long pause from passing for a lasting load.
	maxLateness = time.Second
	// lagFactor covers the queues that one block passes through, and their spread.
	lagFactor = 8
	lagLife   = 10 * time.Second
	lagGap    = 150 * time.Millisecond
	// lagFall is how long it takes to fall by a factor of e. It cannot fall with each alarm, since a
	// starved process rings many on time between its stalls, and few during them.
	lagFall = 3 * time.Second
)

// loopLag is how late this peer has been running.
type loopLag struct {
	mean, at time.Duration
	// watchUntil keeps it measured after a slow turn, which the coordinator would otherwise be blamed for.
	watchUntil time.Duration
}

// noteLag is called as an alarm rings, and keeps it ringing for as long as it rings late.
func (p *Pacemaker) noteLag(late time.Duration) {
	s, now := &p.loopLag, p.Host.Elapsed()
	if now-s.at > lagLife {
		s.mean = 0
	}
	weight := 1.0 / 8
	if late < s.mean {
		weight = min(weight, float64(now-s.at)/float64(lagFall))
	}
	s.mean, s.at = s.mean+time.Duration(weight*float64(min(late, maxLateness)-s.mean)), now
	if p.ownLag() > lagGap || now < s.watchUntil {
		p.CheckLag()
	}
}

// CheckLag follows something slow, to see whether the cause is this peer.
func (p *Pacemaker) CheckLag() { p.alarm.Within(lagGap) }

// LoopLag is the extra time that a coordinator gets on that account. An upheaval starves coordinators while voters are still punctual.
func (p *Pacemaker) LoopLag() time.Duration {
	if p.Machine.Upheaval() {
		return max(p.ownLag(), maxLateness)
	}
	return p.ownLag()
}

func (p *Pacemaker) ownLag() time.Duration {
	if s := &p.loopLag; p.Host.Elapsed()-s.at <= lagLife {
		return lagFactor * s.mean
	}
	return 0
}
