package overlay

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Peer is what is known of one peer.
type Peer struct {
	wire.Member
	Reach   float64
	Leaving bool
	Rules   uint32
	Live    bool
	// Contact is signed. It is nil, for the first seconds after a start, for a peer that is known
	// only from the founding record, this peer's disk or a cohort.
	Contact *wire.Contact
}

type state uint8

const (
	unheard state = iota
	up
	down
)

// ties are the reasons for keeping in touch with a peer.
type ties uint8

const (
	neighbour ties = 1 << iota
	// guard joins a peer to the public peers nearest it, who tell the neighbourhood its news.
	guard
	finger
	// member joins the holders of one arc.
	member
	// coordinated joins an arc's coordinator to its members.
	coordinated
	// nearby joins a peer to those round a far position that it explores.
	nearby
)

// entry is one row of the table. A simulation holds millions, so it is kept small.
type entry struct {
	id       wire.Key
	position ring.Position
	addr     string
	contact  *wire.Contact
	check    *check
	guesses  *guesses
	reach    float64

	since     time.Duration // when state last changed
	heard     time.Duration
	tried     time.Duration // when it was last pinged
	keepUntil time.Duration // with no ties, it is forgotten after this
	debt      host.Bucket   // see charge

	rtt, slowest float32 // seconds
	took         float32 // seconds that the last ping took, until that is passed on
	sample       float32 // its own estimate of the ring's size
	rules        uint32
	sponsor      uint32 // abbreviates the peer whose word brought it in
	teller       uint32 // abbreviates the guide that last contradicted its state

	lostPercent uint8 // the loss that it has seen for itself
	calls       uint8 // prompt retries that it is owed, because another peer says that it is back

	state    state
	ties     ties
	placed   bool // position is known
	public   bool
	leaving  bool
	linked   bool // it has spoken since the last sign that its link was gone
	dialling bool // the last ping may have had to wait for a handshake
	informed bool // it holds this peer's newest contact
	queued   bool // it is waiting to be greeted
	news     bool // it has changed since its guards last spoke
	wasUp    bool
	missed   bool // it was a live neighbour, and went down without notice
}

func (e *entry) has(t ties) bool { return e.ties&t != 0 }

func (e *entry) dialable() bool { return e.addr != "" }

func (e *entry) reachable() bool { return e.dialable() || e.linked }

func (e *entry) livePublic() bool { return e.state == up && e.dialable() }

func (e *entry) worthAsking() bool { return e.state != down && e.dialable() }

func (e *entry) to() host.Addr { return host.Addr{ID: e.id, Dial: e.addr} }

func (e *entry) seq() uint64 {
	if e.contact == nil {
		return 0
	}
	return e.contact.Seq
}

func (e *entry) peer() Peer {
	return Peer{
		Member: wire.Member{ID: e.id, Position: e.position, Public: e.public},
		Reach:  e.reach, Leaving: e.leaving, Rules: e.rules, Live: e.state == up, Contact: e.contact,
	}
}
