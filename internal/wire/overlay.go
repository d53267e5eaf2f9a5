package wire

import "github.com/lanternfield/ringcohort/internal/ring"

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:1024
//msgp:replace ring.Position with:uint64
//msgp:tuple Contact Ping Survey Surveyed News Seek Sought Inquiry Finding Scout Landmark Landmarks
//msgp:tuple Explore Explored WantCheckpoints Checkpoints Acquaintance SavedTable SavedOffer SavedSize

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

// Survey asks how the receiver's view of the live peers from First to Last differs from Marks.
type Survey struct {
	// Salt varies the marks, so that a collision does not last, and names the survey.
	Salt        uint64
	First, Last ring.Position
	Marks       []uint32
}

// Surveyed answers a Survey.
type Surveyed struct {
	Salt uint64
	// First and Last bound the positions where the sender believes that it knows every peer.
	First, Last ring.Position
	// Contacts are live peers that the marks lacked, nearest the asker first.
	Contacts []*Contact
	// Unmatched are the marks of peers that the sender does not know to be alive.
	Unmatched []uint32
}

// News tells neighbours who has come, changed or gone.
type News struct {
	Contacts []*Contact
	Gone     []Key
}

// Seek asks for the peer at a position, or else the public peers nearest it.
type Seek struct {
	Position ring.Position
}

// Sought answers a Seek, nearest first.
type Sought struct {
	Position ring.Position
	Contacts []*Contact
}

// Explore asks for the live peers nearest a position, whether or not they accept connections.
type Explore struct {
	Position ring.Position
}

// Explored answers an Explore, nearest first.
type Explored struct {
	Position ring.Position
	Contacts []*Contact
}

// Scout asks for the public peers nearest some evenly spaced points, the first at First.
type Scout struct {
	First ring.Position
	Step  uint64
	// Held has, for each point, the Mark of the landmark that the asker has there.
	Held []uint32
}

// Landmark is the public peer nearest one point of a Scout. It is empty if the sender cannot tell.
type Landmark struct {
	Point uint8
	Mark  uint32
	Hint  Hint
}

// Landmarks answers a Scout, for those points where the asker's landmark is not the sender's.
type Landmarks struct {
	First   ring.Position
	Changed []Landmark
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
	register(40, &Ping{})
	register(41, &Survey{})
	register(42, &Surveyed{})
	register(43, &News{})
	register(44, &Seek{})
	register(45, &Sought{})
	register(46, &Inquiry{})
	register(47, &Finding{})
	register(48, &WantCheckpoints{})
	register(49, &Checkpoints{})
	register(50, &Scout{})
	register(51, &Landmarks{})
	register(52, &Explore{})
	register(53, &Explored{})
}
