package node

import (
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/link"
	"github.com/lanternfield/ringcohort/internal/replica"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// reserveParts gives two reserves beyond the room, each of one part. The arcs divide the first, so that
// one which is stalled or flooded cannot stop the others. The second is for what frees keys.
const reserveParts = 4

// HasRoom implements replica.Owner. A sender may hold no more than is left free, so that there is room for another.
func (o owner) HasRoom(r *replica.Replica, sender wire.ID, bytes int, freesKeys bool) bool {
	room, reserve := o.PendingBytes, o.PendingBytes/reserveParts
	if own, all := r.Held(sender); (own+all+bytes)*len(o.holdings) <= reserve {
		return true
	}
	if freesKeys {
		room += 2 * reserve
	}
	used := bytes
	for _, h := range o.holdings {
		if h.replica != nil {
			own, all := h.replica.Held(sender)
			used += own + all
		}
	}
	return used <= room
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
