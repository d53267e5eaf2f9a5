package node

import (
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/link"
	"github.com/lanternfield/ringcohort/internal/replica"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// HasRoom implements replica.Owner. A sender may hold no more than is left free, so there is always room for another.
func (o owner) HasRoom(sender wire.ID) bool {
	used := 0
	for _, h := range o.holdings {
		if h.replica != nil {
			own, all := h.replica.Held(sender)
			used += own + all
		}
	}
	return used < o.PendingBytes
}

// Awaits reports whether an arc stands still until a message is handled: any from its coordinator, or a voter's ballot.
func (n *Node) Awaits(from wire.Key, m wire.Message) bool {
	cohort, ok := replica.Subject(m)
	if !ok {
		return false
	}
	h := n.holdingOf(cohort)
	if h == nil || h.replica == nil {
		return false
	}
	switch m.(type) {
	case *wire.Ballot, *wire.ReadBallot:
		return h.cohort.Seat(from) >= 0
	}
	return from == h.replica.Coordinator()
}

// announcing is the replicas' host. It says that a large receipt is coming, as reads do of a large answer, so
// that a client that has given up can have it taken back.
type announcing struct{ host.Host }

func (a announcing) Send(to host.Addr, m wire.Message) {
	if receipt, ok := m.(*wire.Receipt); ok {
		size := receipt.Msgsize()
		for _, body := range link.AwaitedIn(to, m, size) {
			a.Host.Send(to, &wire.Coming{Query: body, Bytes: uint32(size)})
		}
	}
	a.Host.Send(to, m)
}
