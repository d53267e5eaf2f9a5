package courier

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Addr is where a peer was last said to listen.
func (c *Courier) Addr(id wire.Key) host.Addr { return c.book.addr(id) }

// Known lists peers to begin a later run from, most lately used first: those that have answered,
// and members of verified cohorts that have not been tried. It also names those that failed.
func (c *Courier) Known() (working, untried []wire.Hint, failed []wire.Key) {
	for _, peer := range slices.Backward(c.book.contacts.Values()) {
		switch {
		case peer.failed:
			failed = append(failed, peer.ID)
		case peer.Addr == "" || host.Relayed(peer.Addr):
		case peer.working:
			working = append(working, peer.Hint)
		default:
			untried = append(untried, peer.Hint)
		}
	}
	return working, untried, failed
}
