package courier

import (
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Partner is whoever is thought to coordinate another arc. It has a route only if that arc's cohort is known.
type Partner struct {
	wire.Lead
	route *route
}

// PartnerAt looks an arc up, for next time, only if it has no hearsay either. In a large ring most partners are new,
// and a lookup costs a hundred packets.
func (c *Courier) PartnerAt(at ring.Position) (p Partner, known bool) {
	now, down := c.host.Elapsed(), false
	if cohort := c.directory.At(at); cohort != nil {
		p.route = c.routeTo(cohort)
		peer := p.route.contact(p.route.leader())
		p.Arc, p.Coordinator = cohort.Arc, wire.Hint{ID: peer.ID, Addr: c.book.addr(peer.ID).Dial}
		if down = peer.down(now); !down && (peer.working || p.Coordinator.Addr != "") {
			return p, true
		}
	}
	if c.lead != nil && !down {
		if p.Lead = c.lead(at); p.Coordinator.Addr != "" {
			return p, true
		}
	}
	if r := p.route; r == nil {
		c.lookUp(at)
	} else if now >= r.nextLookup {
		r.nextLookup = now + lookupGap
		c.refresh(r.cohort.Arc.Start, r.cohort)
	}
	return p, false
}

// Tell addresses a shortcut, and sends it once. If the partner does not coordinate, a Located should come back.
func (c *Courier) Tell(p Partner, m *wire.Shortcut) {
	m.Position = p.Arc.Start
	if r := p.route; r != nil {
		m.Cohort = r.cohort.ID
		r.solicited |= r.seatOf(p.Coordinator.ID)
	}
	c.host.Send(host.Addr{ID: p.Coordinator.ID, Dial: p.Coordinator.Addr}, m)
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
