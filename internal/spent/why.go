package spent

import (
	"fmt"
	"time"
)

// Cause is a kind of reason for being slow.
type Cause string

// The causes.
const (
	Load     Cause = "load"
	Starved  Cause = "starved host"
	Disk     Cause = "slow disk"
	Uplink   Cause = "full uplink"
	Fault    Cause = "fault"
	Handoff  Cause = "handoff"
	OtherArc Cause = "another arc"
)

// Each of these adds about a tenth to a write between homes.
const (
	slowSync     = 40 * time.Millisecond
	longBacklog  = 20 * time.Millisecond
	fullShare    = 0.7
	starvedShare = 0.1
	// An arc is busy at busyRatio times the usual rate, if that is leastBusy requests a second or more.
	busyRatio = 3
	leastBusy = 20
)

// Reason is a cause, with the figures that show it.
type Reason struct {
	Cause  Cause  `json:"cause"`
	Detail string `json:"detail"`
}

// Because makes a Reason.
func Because(cause Cause, format string, args ...any) Reason {
	return Reason{cause, fmt.Sprintf(format, args...)}
}

func (r Reason) String() string { return fmt.Sprintf("%s (%s)", r.Cause, r.Detail) }

// Facts are what may make an arc or a machine slow. One that is not known is 0.
type Facts struct {
	// Rate is its requests a second, and UsualRate the median arc's.
	Rate, UsualRate float64
	// Sync and Backlog are the mean waits for the disk and for the uplink.
	Sync, Backlog time.Duration
	// Sending and Stalled are shares of the time.
	Sending, Stalled float64
}

// Busy reports whether the rate stands out.
func (f *Facts) Busy() bool {
	return f.UsualRate > 0 && f.Rate >= max(leastBusy, busyRatio*f.UsualRate)
}

// Reasons are all those that the facts show.
func (f *Facts) Reasons() (reasons []Reason) {
	if f.Busy() {
		reasons = append(reasons, Because(Load, "%.0f requests a second, where %.0f is usual", f.Rate, f.UsualRate))
	}
	if f.Stalled >= starvedShare {
		reasons = append(reasons, Because(Starved, "stalled for %.0f%% of the time", 100*f.Stalled))
	}
	if f.Sync >= slowSync {
		reasons = append(reasons, Because(Disk, "a sync takes %d ms", f.Sync.Milliseconds()))
	}
	if f.Backlog >= longBacklog || f.Sending >= fullShare {
		reasons = append(reasons, Because(Uplink, "%.0f%% busy, with a backlog of %d ms", 100*f.Sending, f.Backlog.Milliseconds()))
	}
	return reasons
}
