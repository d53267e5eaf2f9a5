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
