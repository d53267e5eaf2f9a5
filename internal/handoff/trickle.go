package handoff

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/link"
)

// A copy at full speed keeps a queue in every holder's uplink, and takes much of its processor. So while a holder has writes
// to serve, the copies that no seat waits for share a trickle. See journal/trickle.md.

const (
	// quietTime is how long after a write a holder takes itself to be idle.
	quietTime = time.Minute
	// trickleReadRate bounds the bytes a second that are read for a trickle. Little is sent of a bucket that the receiver nearly has.
	trickleReadRate = 16 << 20
	// Each strainLateness by which a holder or its coordinator is late divides its trickle again, by up to maxStrain.
	strainLateness = time.Millisecond
	maxStrain      = 8
	// leastStrainingBytes is an arc whose whole copy costs a processor about a second.
	leastStrainingBytes = 64 << 20
)

// trickle paces the pieces that no seat waits for. That holds over TCP too. Over UDP the link also spreads each piece's packets.
type trickle struct {
	pace
	until time.Duration
}

func (t *trickle) on(now time.Duration) bool { return now < t.until }

// Wrote must be called when one of this peer's arcs has committed a write.
func (c *Copier) Wrote() { c.trickle.until = c.config.Host.Elapsed() + quietTime }

func (c *Copier) trickleRate() uint64 {
	if c.config.Line == nil {
		return link.LeastTrickle
	}
	return uint64(link.Trickle(c.config.Line.Pace()))
}

// strain is how many times slower than a trickle a copy that can wait must go, since this machine is short of time.
func (c *Copier) strain(u upload) time.Duration {
	if source := c.config.Source(u.fetch.Cohort); c.config.Lateness == nil || source == nil || source.Base().Tally.Bytes < leastStrainingBytes {
		return 1
	}
	return min(max(c.config.Lateness()/strainLateness, 1), maxStrain)
}
