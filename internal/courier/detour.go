package courier

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A client without packets cannot speak to a coordinator until a connection opens. That takes two round trips, and a second
// more if the dial's first packet is lost. So a write that waits for that goes through its entries' relays too.
// It is not handed to a voter, which would pass the coordinator's order for busy keys.
// A read waits, since its answer may be large, and would then come both ways.

// detour follows the sending of a batch to the coordinator. A small one takes every entry, since each way loses one in twenty.
func (r *route) detour(b *batch, m wire.Message) {
	c, to := r.courier, host.Addr{ID: r.id(r.leader())}
	connector, can := c.host.(host.Connector)
	if !can || b.bytes > broadcastBytes || !connector.NeedsConnection(to) {
		return
	}
	relays := slices.DeleteFunc(slices.Clone(r.guides), connector.NeedsConnection)
	if len(relays) == 0 {
		return
	}
	for _, late := range c.late {
		if r.cohort.Arc.Contains(late.at) && late.id != to.ID {
			relays = append(relays, host.Addr{ID: late.id})
		}
	}
	if b.bytes > smallBytes {
		relays = relays[:1]
	}
	c.host.Send(host.Addr{ID: to.ID, Dial: host.Via(relays[:min(len(relays), paths)], maxAddrBytes)}, m)
}

// noteGuide follows a lookup's answer with a holder's proof.
func (r *route) noteGuide(id wire.Key) {
	if guide := (host.Addr{ID: id}); !slices.Contains(r.guides, guide) {
		r.guides = slices.Insert(r.guides[:min(len(r.guides), paths-1)], 0, guide)
	}
}
