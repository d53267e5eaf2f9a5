// Package host is all that the protocol's state machines know of the world. The real shell and
// the simulator each implement it, and run one event at a time: a message, a timer or a sync.
package host

import (
	"math/rand/v2"
	"time"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// Addr names the other end of a link.
type Addr struct {
	// ID is the key that the other end must prove.
	ID wire.Key
	// Dial is where to connect if there is no link. With none, the message is dropped.
	Dial string
	// Link picks one client's connection or session, since many clients may share an app's key. It is 0
	// for peers.
	Link uint64
}

// Sender is who sent a message, as the link proved it.
type Sender struct {
	Addr
	// Grant has been checked against the charter.
	Grant *wire.Grant
}

// IsPeer reports whether the sender holds a peer's card.
func (s Sender) IsPeer() bool { return s.Grant.Card.Role == wire.RolePeer }

// Timer is a call that has not been made yet.
type Timer interface {
	// Stop prevents the call. It does nothing if the call has been made.
	Stop()
}

// Clock measures waits.
type Clock interface {
	// Elapsed never goes back.
	Elapsed() time.Duration
	// After calls fire once. With 0, that is after the events that are ready now, which lets
	// a state machine batch them.
	After(wait time.Duration, fire func()) Timer
}

// Host gives a state machine time, chance and a network. It never calls back from inside a call.
type Host interface {
	// Now is the wall clock, which may be wrong and may step.
	Now() time.Time
	Clock
	// Rand is unpredictable to others.
	Rand() *rand.Rand
	// Send never blocks, and may lose the message. Neither side may change it afterwards.
	Send(to Addr, m wire.Message)
	// SendBulk is Send on a connection of its own, so that copies never delay votes. A client
	// has one connection to a peer, and takes that, never datagrams.
	SendBulk(to Addr, m wire.Message)
}

// Machine is a state machine that a Host drives.
type Machine interface {
	Receive(from Sender, m wire.Message)
	// LinkDown says that a peer refused a connection or closed one. Silence gives no call,
	// except to a client whose datagrams a peer has not acknowledged.
	LinkDown(peer wire.Key)
}

// NewID draws a nonce or request id.
func NewID(h Host) (id wire.ID) {
	high, low := h.Rand().Uint64(), h.Rand().Uint64()
	for i := range 8 {
		id[i], id[8+i] = byte(high>>(8*i)), byte(low>>(8*i))
	}
	return id
}

// Peers is what a peer knows of its links to others. All of it only steers timing.
type Peers interface {
	Addr(id wire.Key) Addr
	Down(id wire.Key) bool
	RTT(id wire.Key) time.Duration
}

// RequestTimeout is how long a request is given unless its caller says otherwise. It is longer than any failover.
const RequestTimeout = 5 * time.Second
