package commit

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// ringClock is the host's clock, corrected and bounded by the times that arcs have certified.
type ringClock struct {
	host host.Host
	// skew is what the arcs' clocks were last seen to be ahead by.
	skew wire.Time
	// started is a time that the ring had reached when the host's Elapsed was 0. Elapsed never
	// steps, so adding it gives a time that the ring has reached now.
	started wire.Time
}

func (c *ringClock) now() wire.Time { return wire.TimeOf(c.host.Now()) + c.skew }

// reached takes note of a certified time, however old.
func (c *ringClock) reached(t wire.Time) { c.started = max(c.started, t.Add(-c.host.Elapsed())) }

// set corrects the clock by a time that has just been certified, which may have gone back.
func (c *ringClock) set(t wire.Time) {
	c.skew, c.started = t-wire.TimeOf(c.host.Now()), t.Add(-c.host.Elapsed())
}

// allows reports whether a write may be dated t, if its request was made when Elapsed was began. One
// that was dated later could be kept by a liar, and become valid after the arcs had forgotten the request.
func (c *ringClock) allows(t wire.Time, began time.Duration) bool {
	return t <= c.started.Add(began+txn.MaxLead)
}
