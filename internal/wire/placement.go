package wire

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:256
//msgp:tuple Invite Unready Ready Knock Absences Testimony Plan PlanVerdict NoRoom Shortage

// Invite is a voter's question to a peer: does it hold a current copy of the cohort's arc? A
// Ready or an Unready answers it.
type Invite struct {
	Cohort Hash
	Arc    Arc
	Bytes  uint64
	// Copy asks the peer to get a copy, and to keep it current while invitations keep coming.
	Copy bool
	// Proof and Hints are sent once the peer has said that it does not know the cohort.
	Proof *Lineage
	Hints []Hint
}

// Hindrance is why a peer is not ready.
type Hindrance uint8

// The hindrances.
const (
	// HindranceUnknownCohort means that the peer would copy the arc if it were shown a lineage.
	HindranceUnknownCohort Hindrance = iota + 1
	HindranceCopying
	HindranceDeclined
)

// Unready answers an Invite.
type Unready struct {
	Cohort Hash
	Why    Hindrance
	// Serial is the sender's newest checkpoint.
	Serial uint64
}

// Ready is a peer's signed word that it holds a cohort's arc up to a committed block, and will
// take a seat. Anyone may pass it on.
type Ready struct {
	Cohort    Hash
	Height    uint64
	Time      Time
	Contact   Contact
	Signature Signature
}

// Knock travels through a neighbour to a peer that only dials out, and asks it to call back.
type Knock struct {
	To     Key
	Caller Contact
}

// Absences is the members that the coordinator cannot reach, so that its successor knows how
// long they have been away. It is sent whenever the cohort comes to differ from the ideal.
type Absences struct {
	Cohort Hash
	Absent []Key
}

// Testimony is a voter's signed word that it tried to reach some members and could not.
type Testimony struct {
	Cohort    Hash
	Voter     Key
	Time      Time
	Absent    []Key
	Signature Signature
}

// Plan asks voters whether they would approve a change. It holds only evidence: each voter works
// out the next cohorts for itself.
type Plan struct {
	Cohort Hash
	// Split cuts the arc in two, and then the other fields are empty.
	Split   bool
	Readies []Ready
	// Contacts are members' own signed offers.
	Contacts []Contact
	Revoked  []Key
	// Barred are members that there is evidence against, which is sent ahead of the plan.
	Barred []Key
	Absent []Key
	// Abandoned are those of Absent that are no longer worth listing as standbys.
	Abandoned []Key
	// MayShrink claims that there is nobody to wait for who could take a retiring voter's seat.
	MayShrink   bool
	Testimonies []Testimony
}

// PlanVerdict answers a Plan, with any evidence that the coordinator seems to lack.
type PlanVerdict struct {
	Plan      Hash
	Approved  bool
	Testimony Testimony
	Readies   []Ready
	Contacts  []Contact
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
}

func init() {
	register(60, &Invite{})
	register(61, &Unready{})
	register(62, &Ready{})
	register(63, &Knock{})
	register(64, &Absences{})
	register(65, &Plan{})
	register(66, &PlanVerdict{})
	register(67, &Shortage{})
}
