package client

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// firstWholeFetch spares volunteers' uplinks a large checkpoint for each brief visit to a page.
const firstWholeFetch = time.Minute

// wholeFetch gets a device the checkpoints of which its file has only outlines, and so the peers that they revoked.
type wholeFetch struct{ due, gap time.Duration }

// fetchWhole asks a peer that has just been heard, so an idle client stays silent. It goes on, ever more rarely, since that peer may be one of them.
func (c *Client) fetchWhole(from host.Sender) {
	f, now := &c.wholeFetch, c.host.Elapsed()
	if now < f.due {
		return
	}
	f.due, f.gap = now+f.gap, 2*f.gap
	if have, outlined := c.trust.WholeDigests(); outlined {
		c.host.Send(from.Addr, &wire.CheckpointSwap{Have: have})
	}
}
