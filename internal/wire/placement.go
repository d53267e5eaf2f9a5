package wire

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:256
//msgp:tuple Invite Readiness Doubt Doubts Sighting SeatReport Owed NoRoom Shortage

// Invite is a voter's signed question to one peer: could it take a seat? A Readiness answers it.
type Invite struct {
	Cohort      Hash
	Arc         Arc
	Voter, Peer Key
	// Addr is the voter's, if it accepts connections.
	Addr  string
	Nonce uint64
	// Height and Bytes are of the voter's committed state. Height may have Pleads added.
	Height, Bytes uint64
	// Copy asks the peer to get a copy, and to keep it current while invitations keep coming.
	Copy      bool
	Signature Signature
}

// Pleads is set in an Invite's Height when a seat is empty and every known peer has declined it.
const Pleads = 1 << 63

// Stance is what a peer says of itself and one arc.
type Stance uint8

// The stances.
const (
	// StanceSilent is never said. It stands for no answer.
	StanceSilent Stance = iota
	// StanceWilling offers to hold the arc, and has none of it.
	StanceWilling
	// StanceBehind has an old or unfinished copy.
	StanceBehind
	// StanceReady has a current copy on its disk.
	StanceReady
	StanceDeclined
	StanceLeaving
)

// Readiness is a peer's signed answer to one Invite.
type Readiness struct {
	Cohort      Hash
	Voter, Peer Key
	Nonce       uint64
	Stance      Stance
	Public      bool
	// Height and Time are of a ready peer's newest committed block. A willing peer's Height is 0, or HasShed.
	// That of one which declines or is leaving is 0, or StillVotes.
	Height    uint64
	Time      Time
	Signature Signature
}

// HasShed is the Height of a willing peer that once gave the arc up by withdrawing its offer.
const HasShed = 1

// StillVotes is the Height of a voter that declines or is leaving, and can vote until it is relieved.
const StillVotes = 1

// Doubt is what one voter last heard from a peer.
type Doubt struct {
	Peer   Key
	Stance Stance
}

// Doubts tells other voters whom to ask. They believe none of it.
type Doubts struct {
	Cohort Hash
	Peers  []Doubt
	// Contacts introduce the strangers among them, and the members that have moved.
	Contacts []Contact
}

// Marks are the facts that a voter has established about a peer.
type Marks uint8

// The marks.
const (
	// MarkReady is a standby's, if it could vote now.
	MarkReady Marks = 1 << iota
	// MarkAbsent loses a member its vote, and MarkGone its place.
	MarkAbsent
	MarkGone
	// MarkUnwilling is a member's that offers too little or is barred.
	MarkUnwilling
	// MarkLeaving is a member's that has retired or is revoked.
	MarkLeaving
	// MarkMoved is a member's that has begun or ceased to accept connections.
	MarkMoved
	// MarkEntrant is a ready stranger's that is due a place, and MarkNearest one's that is due a vote too.
	MarkEntrant
	MarkNearest
)

// Awaited is the marks of a stranger that the voter has invited, and has not found ready.
const Awaited Marks = 0

// Sighting is a report's line about one peer.
type Sighting struct {
	Member Member
	Marks  Marks
}

// SeatReport is what one voter has established for itself. The block that ends an epoch carries a
// super-majority's reports, and the next cohort follows from them.
type SeatReport struct {
	Cohort    Hash
	Voter     Key
	Time      Time
	Sightings []Sighting
	// Rules is the newest version that the next voters can all run.
	Rules uint32
	Split bool
	// Shrink says that nobody is on the way to take a leaving voter's seat.
	Shrink    bool
	Signature Signature
}

// Owed proves that a cohort could change, and so that its coordinator should change it.
type Owed struct {
	Cohort  Hash
	Reports []SeatReport
}

// NoRoom is a voter's signed word that it cannot store more.
type NoRoom struct {
	Cohort    Hash
	Voter     Key
	Time      Time
	Signature Signature
}

// Shortage carries a voter's claim to the coordinator, or none to withdraw it. From the
// coordinator, it carries the claims of more than f voters.
type Shortage struct {
	Cohort Hash
	Claims []NoRoom
	// Cramped says instead that the sender would split the arc for room, once the coordinator has counted its halves.
	Cramped bool
}

func init() {
	if inPage {
		return
	}
	register(67, &Shortage{})
	register(200, &Invite{})
	register(201, &Readiness{})
	register(202, &Doubts{})
	register(203, &SeatReport{})
	register(204, &Owed{})
}
