package wire

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:limit arrays:65536
//msgp:ignore Milestone
//msgp:vartuple milestoneFields
//msgp:tuple Ancestry AncestryAsk AncestryAnswer

// Milestone is a committed block, and says that one term of one epoch made every block from Since up to it.
type Milestone milestoneFields

type milestoneFields struct {
	Since, Height uint64
	// Block is the start of its hash.
	Block uint64
	// Earliest and Latest bound the times of those blocks, or are zero.
	Earliest, Latest Time
}

const milestoneFieldCount = 5

// MarshalMsg leaves out times that are not known.
func (m *Milestone) MarshalMsg(buf []byte) ([]byte, error) {
	return appendOptional(buf, (*milestoneFields)(m), m.Earliest == 0, m.Latest == 0)
}

// UnmarshalMsg reads a Milestone with or without them.
func (m *Milestone) UnmarshalMsg(data []byte) ([]byte, error) {
	m.Earliest, m.Latest = 0, 0
	return parseFields(data, (*milestoneFields)(m), milestoneFieldCount-2, milestoneFieldCount)
}

// Msgsize bounds the encoded size.
func (m *Milestone) Msgsize() int { return (*milestoneFields)(m).Msgsize() }

// Ancestry is the first and last block of each term that led to a holder's state, lowest first.
type Ancestry struct {
	Milestones []Milestone
	// Partial marks a holder that began from a copy, and has yet to ask the voters for what came before.
	Partial bool
}

// AncestryAsk asks a voter for the milestones that bear on some heights.
type AncestryAsk struct {
	Cohort       Hash
	Asker, Voter Key
	From, To     uint64
}

// AncestryAnswer is the voter's word.
type AncestryAnswer struct {
	Ask        AncestryAsk
	Milestones []Milestone
	Signature  Signature
}

func init() {
	if inPage {
		return
	}
	register(227, &AncestryAsk{})
	register(228, &AncestryAnswer{})
}
