package courier

import (
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Partner is another arc's coordinator, as far as it is known: by a proved cohort, or else only by hearsay.
type Partner struct {
	wire.Lead
	route *route
}

// PartnerAt looks an arc up, for next time, only if it has no hearsay either. In a large ring most partners are new,
// and a lookup costs a hundred packets.
func (c *Courier) PartnerAt(at ring.Position) (p Partner, known bool) {
	var r *route
	now, down := c.host.Elapsed(), false
	if cohort := c.directory.At(at); cohort != nil {
		r = c.routeTo(cohort)
		peer := r.contact(r.leader())
		if down = peer.down(now); !down && (peer.working || c.book.addr(peer.ID).Dial != "") {
			return Partner{route: r}, true
		}
	}
	if c.lead != nil && !down {
		p.Lead = c.lead(at)
	}
	switch {
	case p.Coordinator.Addr != "":
		return p, true
	case r == nil:
		c.lookUp(at)
	case now >= r.nextLookup:
		r.nextLookup = now + lookupGap
		c.refresh(r.cohort.Arc.Start, r.cohort)
	}
	return p, false
}

// Tell addresses a shortcut, and sends it once. If the partner does not coordinate, a Located should come back.
func (c *Courier) Tell(p Partner, m *wire.Shortcut) {
	to := host.Addr{ID: p.Coordinator.ID, Dial: p.Coordinator.Addr}
	m.Position = p.Arc.Start
	if r := p.route; r != nil {
		to, m.Position, m.Cohort = c.book.addr(r.id(r.leader())), r.cohort.Arc.Start, r.cohort.ID
		r.solicited |= r.leader()
	}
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
