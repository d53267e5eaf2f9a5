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
	// fadeTime is how long one long wait takes to fade.
	fadeTime = 2 * lagLife
)

// peak is the longest of some recent waits.
type peak struct{ wait, at time.Duration }

func (p *peak) note(wait, now time.Duration) {
	if wait > p.lately(now) {
		*p = peak{wait, now}
	}
}

func (p *peak) lately(now time.Duration) time.Duration {
	return time.Duration(float64(p.wait) * max(1-float64(now-p.at)/float64(fadeTime), 0))
}

// loopLag is how late this peer has been running.
type loopLag struct {
	mean, at time.Duration
	longest  peak
	// watchUntil keeps it measured after a slow turn, which the coordinator would otherwise be blamed for.
	watchUntil time.Duration
}

// noteLag is called as an alarm rings, and keeps it ringing for as long as it rings late.
func (p *Pacemaker) noteLag(late time.Duration) {
	s, now := &p.loopLag, p.Host.Elapsed()
	if now-s.at > lagLife {
		s.mean = 0
	}
	s.longest.note(min(late, maxLateness), now)
	weight := 1.0 / 8
	if late < s.mean {
		weight = min(weight, float64(now-s.at)/float64(lagFall))
	}
	s.mean, s.at = s.mean+time.Duration(weight*float64(min(late, maxLateness)-s.mean)), now
	if p.LoopLag() > lagGap || now < s.watchUntil {
		p.CheckLag()
	}
}

// CheckLag follows something slow, to see whether the cause is this peer.
func (p *Pacemaker) CheckLag() { p.alarm.Within(lagGap) }

// LoopLag is the extra time that a coordinator gets on that account.
func (p *Pacemaker) LoopLag() time.Duration {
	if s := &p.loopLag; p.Host.Elapsed()-s.at <= lagLife {
		return lagFactor * s.mean
	}
	return 0
}

// hostLag also covers a host that runs on time between pauses, which a mean hardly shows. An alarm sees only
// the end of a pause, and the coordinator's may be longer.
func (p *Pacemaker) hostLag() time.Duration {
	return max(p.LoopLag(), 2*p.loopLag.longest.lately(p.Host.Elapsed()))
}
