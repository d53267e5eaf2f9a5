package commit

import (
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// maxLead is how far past the ring's proved time a write may be dated. A write that was dated later
// could be kept by a liar, and become valid after the arcs had forgotten a resend of it.
const maxLead = txn.Memory / 2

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

// set corrects the clock by a time that has just been certified.
func (c *ringClock) set(t wire.Time) { c.skew = t - wire.TimeOf(c.host.Now()) }

// allows reports whether t is known not to be far ahead of the ring.
func (c *ringClock) allows(t wire.Time) bool { return t <= c.started.Add(c.host.Elapsed()+maxLead) }
