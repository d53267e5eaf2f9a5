package wire

import "github.com/lanternfield/ringcohort/internal/ring"

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:1024
//msgp:replace ring.Position with:uint64
//msgp:tuple Contact Ping Find Found News Inquiry Finding
//msgp:tuple WantCheckpoints Checkpoints Acquaintance SavedTable SavedOffer SavedSize

// Contact is a peer's signed word of where it listens and what it offers.
type Contact struct {
	Card Card
	// Addr is empty for a peer that only dials out.
	Addr string
	// Seq orders one peer's contacts. The highest stands.
	Seq uint64
	// Reach is the share of the ring that the peer offers to store, centred on its position.
	Reach   float64
	Leaving bool
	// Rules is the newest version of the rules that the peer can run.
	Rules     uint32
	Signature Signature
}

// Ping asks for a sign of life, or gives one if Reply is set. Either way it lets the two ends
// notice that one lacks the other's contact or checkpoint.
type Ping struct {
	Reply bool
	// Stamp is the asker's own clock, which the reply repeats.
	Stamp int64
	// Seq is that of the sender's contact, and Held that of its copy of the receiver's.
	Seq, Held uint64
	// Serial is the sender's newest checkpoint, and Fingerprint that of all its checkpoints.
	Serial      uint64
	Fingerprint uint32
	// Peers is the ring's size judged from the sender's neighbours alone, or 0.
	Peers float32
	// LostPercent is the share of its neighbours that the sender has seen go down together.
	LostPercent uint8
	// Took is the seconds that the sender's last ping took, or 0. On an idle link one end does all
	// the asking, and this is how the other learns the round trip.
	Took float32
	// Contact is the sender's own, if the receiver may lack it.
	Contact *Contact
}

// Find asks for the live peers nearest each of some points, from First to Last, that Marks lacks.
type Find struct {
	// Salt varies the marks, so that a collision does not last, and names the question.
	Salt   uint64
	Points []ring.Position
	// Each is how many peers are wanted at a point, and Public that they must accept connections.
	Each        uint8
	Public      bool
	First, Last ring.Position
	// Marks are sorted.
	Marks []uint32
}

// Found answers a Find.
type Found struct {
	Salt uint64
	// First and Last bound the positions where the sender believes that it knows every peer. For
	// a point elsewhere it names only a few public ones.
	First, Last ring.Position
	// Contacts are nearest first, point by point.
	Contacts []*Contact
	// Unmatched are the marks of peers that the sender would not have named.
	Unmatched []uint32
}

// News tells neighbours who has come, changed or gone.
type News struct {
	Contacts []*Contact
	Gone     []Key
}

// Inquiry asks a public peer to check on one that the sender cannot dial.
type Inquiry struct {
	ID Key
}

// Finding answers an Inquiry.
type Finding struct {
	ID    Key
	Alive bool
}

// WantCheckpoints asks for the checkpoints after Serial.
type WantCheckpoints struct {
	Serial uint64
}

// Checkpoints hands on checkpoints, oldest first. Any card holder may send it. One that is not a
// peer is answered with all that the receiver then has.
type Checkpoints struct {
	Chain []SignedCharter
}

// Acquaintance is what a peer's disk remembers of another peer.
type Acquaintance struct {
	ID       Key
	Position ring.Position
	Addr     string
	Reach    float64
	Leaving  bool
	Rules    uint32
	Down     bool
}

// SavedTable is a peer's neighbours and fingers on disk.
type SavedTable struct {
	Peers []Acquaintance
}

// SavedOffer is the part of a peer's own contact that outlasts a restart.
type SavedOffer struct {
	Seq     uint64
	Reach   float64
	Leaving bool
}

// SavedSize is the size estimate on disk.
type SavedSize struct {
	Peers, Baseline float64
	// LowForMillis is how long the ring has looked much smaller than Baseline.
	LowForMillis int64
}

func init() {
	register(49, &Checkpoints{})
	if inPage {
		return
	}
	register(40, &Ping{})
	register(43, &News{})
	register(46, &Inquiry{})
	register(47, &Finding{})
	register(48, &WantCheckpoints{})
	register(215, &Find{})
	register(216, &Found{})
}
