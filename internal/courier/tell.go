package courier

import (
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Partner is another arc, as far as it is known: by its cohort, or else only by hearsay of its coordinator.
type Partner struct {
	wire.Lead
	cohort *lineage.Proved
}

// PartnerAt looks an arc up, for next time, only if it has no hearsay either. In a large ring most partners are new,
// and a lookup costs a hundred packets.
func (c *Courier) PartnerAt(at ring.Position) (p Partner, known bool) {
	if p.cohort = c.directory.At(at); p.cohort != nil {
		return p, true
	}
	if c.lead != nil {
		p.Lead = c.lead(at)
	}
	if p.Coordinator.Addr == "" {
		c.lookUp(at)
	}
	return p, p.Coordinator.Addr != ""
}

// Tell addresses a shortcut and sends it once, to whoever is thought to coordinate. If that is wrong, a Located should come back.
func (c *Courier) Tell(p Partner, m *wire.Shortcut) {
	cohort := p.cohort
	if cohort == nil {
		m.Position = p.Arc.Start
		c.host.Send(host.Addr{ID: p.Coordinator.ID, Dial: p.Coordinator.Addr}, m)
		return
	}
	m.Position, m.Cohort = cohort.Arc.Start, cohort.ID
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

// Coordinates takes a peer's word that it coordinates the arc at a position.
func (c *Courier) Coordinates(from wire.Key, at ring.Position) {
	if cohort := c.directory.At(at); cohort != nil && cohort.Seat(from) >= 0 {
		r := c.routeTo(cohort)
		r.contact(r.seatOf(from)).hear(c.host.Elapsed())
		r.standIns &^= r.seatOf(from)
		r.servedBy(from)
	}
}
