package courier

import (
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A client without packets cannot speak to a coordinator until a connection opens. That takes two round trips, and a second
// more if the dial's first packet is lost. So a write that waits for that goes through its entry's relay too.
// It is not handed to a voter, which would pass the coordinator's order for busy keys.
// A read waits, since its answer may be large, and would then come both ways.

// detour follows the sending of a batch to the coordinator.
func (r *route) detour(b *batch, m wire.Message) {
	c, to := r.courier, host.Addr{ID: r.id(r.leader())}
	connector, can := c.host.(host.Connector)
	if can && b.bytes <= broadcastBytes && connector.NeedsConnection(to) && r.guide.Dial != "" && !connector.NeedsConnection(r.guide) {
		c.host.Send(host.Addr{ID: to.ID, Dial: host.Via([]host.Addr{r.guide}, maxAddrBytes)}, m)
	}
}
