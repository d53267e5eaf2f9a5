package courier

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
)

// leastWait is the shortest patience for each kind of errand. A submit's is longer than a
// coordinator may hold an entry back, and than most stalls of a disk.
var leastWait = [kinds]time.Duration{
	kindSubmit: 350 * time.Millisecond,
	kindRead:   150 * time.Millisecond,
	kindLocate: 100 * time.Millisecond,
}

// roundTrips is about how many round trips each kind of errand takes.
var roundTrips = [kinds]time.Duration{kindSubmit: 3, kindRead: 2, kindLocate: 1}

const (
	// firstRoundTrip is assumed until something has been measured. It allows for a handshake.
	firstRoundTrip = 300 * time.Millisecond
	longestWait    = 5 * time.Second
	// Back-off stops at eagerWait for eagerRounds, since most outages are one failover long.
	eagerWait   = time.Second
	eagerRounds = 8
	// waitPerByte allows for a coordinator that sends an entry to its cohort over a home uplink.
	waitPerByte    = 16 * time.Microsecond
	longestSending = 3 * time.Second
	// spreadPerByte is the same for the largest entries, which go out through many uplinks.
	spreadPerByte = 3 * time.Microsecond
)

// patience is how long an errand may take before something is likely to be wrong. It goes by
// the arc's own pace, or else all arcs', or else that of lookups.
func (c *Courier) patience(k kind, own host.Pace) time.Duration {
	if own.Mean == 0 {
		own = c.pace[k]
	}
	wait := own.Limit()
	if own.Mean == 0 {
		wait = firstRoundTrip * roundTrips[k]
		if hop := c.pace[kindLocate].Mean; hop != 0 {
			wait = hop * (roundTrips[k] + 1)
		}
	}
	return min(max(wait, leastWait[k]), longestWait)
}

// backOff lengthens a wait by half for each round, with jitter so that clients fall out of step.
func (c *Courier) backOff(wait time.Duration, round int) time.Duration {
	limit := max(eagerWait, 2*wait)
	if round > eagerRounds {
		limit = max(limit, longestWait)
	}
	for ; round > 0 && wait < limit; round-- {
		wait += wait / 2
	}
	wait = min(wait, limit)
	return wait + time.Duration(c.host.Rand().Int64N(int64(wait/4)))
}

// HopPatience is how long one peer's answer to a lookup is worth waiting for, when there is another way.
func (c *Courier) HopPatience() time.Duration {
	return min(c.patience(kindLocate, host.Pace{}), firstRoundTrip)
}

// ReadPatience is how long a read is given before it is first sent again.
func (c *Courier) ReadPatience() time.Duration { return c.patience(kindRead, host.Pace{}) }
