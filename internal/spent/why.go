package spent

import (
	"fmt"
	"strings"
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
	lostShare    = 0.15
	// An arc is busy at busyRatio times the usual rate, if that is leastBusy requests a second or more.
	busyRatio    = 3
	leastBusy    = 20
	leastRefused = 0.1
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

// Unknown is the UsualRate for one who sees only some arcs.
const Unknown = -1

// Facts are what may make an arc or a machine slow. Any other that is not known is 0.
type Facts struct {
	// Rate is its requests a second, and UsualRate the median arc's.
	Rate, UsualRate float64
	// RefusedRate is how many a second are turned away for lack of time.
	RefusedRate float64
	// Sync and Backlog are the mean waits for the disk and for the uplink.
	Sync, Backlog time.Duration
	// Sending and Stalled are shares of the time.
	Sending, Stalled float64
	// Lost is a share of the packets sent.
	Lost float64
}

// Busy reports whether the rate stands out.
func (f *Facts) Busy() bool {
	return f.UsualRate != Unknown && f.Rate >= max(leastBusy, busyRatio*f.UsualRate)
}

// Reasons are all those that the facts show.
func (f *Facts) Reasons() (reasons []Reason) {
	if f.Busy() {
		reasons = append(reasons, Because(Load, "%.0f requests a second, where %.0f is usual", f.Rate, f.UsualRate))
	}
	if f.Stalled >= starvedShare {
		reasons = append(reasons, Because(Starved, "stalled for %.0f%% of the time", 100*min(f.Stalled, 1))) // a stall is counted where it ends
	} else if f.Sync >= slowSync { // a peer that stalls hears of its syncs late, whatever its disk
		reasons = append(reasons, Because(Disk, "a sync takes %d ms", f.Sync.Milliseconds()))
	}
	if f.Backlog >= longBacklog && f.Stalled < starvedShare || f.Sending >= fullShare { // stalls delay packets too
		reasons = append(reasons, Because(Uplink, "%.0f%% busy, with a backlog of %d ms", 100*f.Sending, f.Backlog.Milliseconds()))
	} else if f.Lost >= lostShare && f.Stalled < starvedShare {
		reasons = append(reasons, Because(Uplink, "voters lose %.0f%% of their packets", 100*f.Lost))
	}
	if f.RefusedRate >= leastRefused && len(reasons) == 0 { // each of those ends in refusals too
		reasons = append(reasons, Because(Load, "%.1f requests a second are turned away", f.RefusedRate))
	}
	return reasons
}

// Explain lists reasons in one line.
func Explain(reasons []Reason) string {
	texts := make([]string, len(reasons))
	for i, reason := range reasons {
		texts[i] = reason.String()
	}
	return strings.Join(texts, "; ")
}
