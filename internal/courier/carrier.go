package courier

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// A busy coordinator may send its replies through another member, as package reply describes. Nothing else changes:
// requests go to the coordinator, and a reply is checked as ever.

// carrier is the last offer that a route has taken up, and who made it.
type carrier struct {
	id, by wire.Key
	token  uint64
	// got counts the results and answers that it has brought in time. It is next doubted no sooner than doubtAt.
	got     uint32
	doubtAt time.Duration
}

func (c *Courier) takeOffer(from wire.Key, m *wire.CarrierOffer) {
	r, ok := c.routes.Get(m.Cohort)
	if !ok || !c.client || r.seatOf(from) != r.leader() {
		return
	}
	for _, member := range r.cohort.Members() {
		if member.ID == m.Carrier.ID {
			c.book.entry(member.ID, member.Position).suggest(m.Carrier.Addr)
			r.carrier = carrier{id: member.ID, by: from, token: m.Token}
			c.host.Send(c.book.addr(member.ID), &wire.Listen{Cohort: m.Cohort, Token: m.Token})
		}
	}
}

// origin takes a carrier's true proof of so many requests for one from the coordinator.
func (r *route) origin(from wire.Key, requests int) wire.Key {
	if from != r.carrier.id {
		return from
	}
	r.carrier.got += uint32(requests)
	r.courier.hear(r.carrier.by)
	return r.carrier.by
}

// doubtCarrier comes before a retry, so that its reply comes straight from the coordinator if the carrier is to blame.
func (r *route) doubtCarrier(now time.Duration) {
	if c, k := r.courier, &r.carrier; k.token != 0 && now >= k.doubtAt {
		k.doubtAt = now + eagerWait
		c.host.Send(c.book.addr(k.by), &wire.Listen{Cohort: r.cohort.ID, Token: k.token, Stop: true, Got: k.got})
	}
}
