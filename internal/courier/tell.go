package courier

import (
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Tell sends one message, which may be lost, to whoever is thought to coordinate a cohort. If that is
// wrong, a Located should come back.
func (c *Courier) Tell(cohort *lineage.Proved, m wire.Message) {
	r, now := c.routeTo(cohort), c.host.Elapsed()
	peer := r.contact(r.leader())
	to := c.book.addr(peer.ID)
	if peer.down(now) || to.Dial == "" && !peer.working {
		if now >= r.nextLookup {
			r.nextLookup = now + lookupGap
			c.refresh(cohort.Arc.Start, cohort.Cohort)
		}
		return
	}
	r.solicited |= r.leader()
	c.host.Send(to, m)
}

// Discover looks a position's cohort up, for a later Tell.
func (c *Courier) Discover(at ring.Position) { c.lookUp(at) }

// Coordinates takes a peer's word that it coordinates the arc at a position.
func (c *Courier) Coordinates(from wire.Key, at ring.Position) {
	if cohort := c.directory.At(at); cohort != nil && cohort.Seat(from) >= 0 {
		r := c.routeTo(cohort)
		r.contact(r.seatOf(from)).hear(c.host.Elapsed())
		r.standIns &^= r.seatOf(from)
		r.servedBy(from)
	}
}
