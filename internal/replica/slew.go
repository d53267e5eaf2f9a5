package replica

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// While an arc's time stands still, no attempt passes its deadline. So when a peer's clock is put back by a few minutes,
// blocks are dated and judged as if it had only been slowed until it agrees. Each peer goes by its own clock alone:
// an allowance that followed the blocks would let a liar raise it with each one. See models/slewing.pml.

// slewShare makes a slowed clock lose one part in so many, which still ends the longest attempt within a minute.
const slewShare = 16

// slew is how far a peer's clock has been put back, less what has been made up. A restart forgets it.
type slew struct {
	wall     wire.Time
	at, lead time.Duration
}

// read gives up on a step of over maxClockLag, which may be the end of a leap. Time must go back from that.
func (s *slew) read(h host.Host) time.Duration {
	wall, at := wire.TimeOf(h.Now()), h.Elapsed()
	if passed := at - s.at; s.wall != 0 {
		step := time.Duration(min(max(s.wall.Add(passed)-wall, -hourMillis), hourMillis)) * time.Millisecond
		if s.lead = max(s.lead-passed/slewShare, 0); step.Abs() >= leastStep {
			s.lead = max(s.lead+step, 0)
		}
	}
	if s.wall, s.at = wall, at; s.lead > maxClockLag {
		s.lead = 0
	}
	return s.lead
}

const (
	// leastStep is more than rounding, or a pause between the readings of the two clocks, is likely to make.
	leastStep  = time.Second
	hourMillis = wire.Time(time.Hour / time.Millisecond)
)

func (r *Replica) putBack() time.Duration { return r.slew.read(r.Host) }

// pace is where the arc's time would stand at the host's start, had it always run as fast as the host's monotonic clock.
type pace struct{ origin, last wire.Time }

// follow takes in a committed block's time.
func (p *pace) follow(blockTime wire.Time, elapsed time.Duration) {
	if origin := blockTime.Add(-elapsed); origin > p.origin || blockTime < p.last {
		p.origin = origin
	}
	p.last = blockTime
}

// runOn is how far ahead of its clock the coordinator is to date a block for that reason. It goes no faster than the arc's
// time did, since its clock may have been the only one that was ahead. It gives up if such blocks keep failing.
// For a small step time just stands, as it does after a coordinator with a faster clock.
func (l *proposer) runOn() time.Duration {
	r := l.replica
	lead, elapsed := r.putBack(), r.Host.Elapsed()
	if lead <= maxClockLead || r.clockwatch.recentFailures(elapsed) >= wideAfter {
		return 0
	}
	r.pace.follow(r.log.Root().Time, elapsed)
	ahead := max(r.pace.origin.Add(elapsed)-wire.TimeOf(r.Host.Now()), 0)
	return min(lead, time.Duration(min(ahead, hourMillis))*time.Millisecond)
}
