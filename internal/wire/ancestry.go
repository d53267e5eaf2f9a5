package wire

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:65536
//msgp:tuple Milestone Ancestry AncestryAsk AncestryAnswer

// Milestone is a committed block, and says that one term of one epoch made every block from Since up to it.
type Milestone struct {
	Since, Height uint64
	// Block is the start of its hash.
	Block uint64
}

// Ancestry is the first and last block of each term that led to a holder's state, lowest first.
type Ancestry struct {
	Milestones []Milestone
	// Partial marks a holder that began from a copy, and has yet to ask the voters for what came before.
	Partial bool
}

// AncestryAsk asks a voter for the milestones that bear on some heights. Any other holder passes it on,
// and passes the answer back.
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
	register(227, &AncestryAsk{})
	register(228, &AncestryAnswer{})
}
