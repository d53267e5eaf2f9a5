package wire

//go:generate go tool msgp -io=false -tests=false -unexported
//go:generate gofmt -w -r "msgp.Require(b, z.Msgsize()) -> b" proposal_gen.go
//msgp:limit arrays:65536
//msgp:tuple Proposal Reminder Ballot Timing

// Proposal asks voters to sign a block.
type Proposal struct {
	Cohort Hash
	// Block may only name the cards that earlier blocks of its term carried.
	Block Block
	// Certified is an ancestor's certificate, or only its Name if the last proposal named it too. It
	// is absent if the ancestor is the epoch's start.
	Certified *Cert
	// Term justifies the first block of a term.
	Term *TermProof
	// Lineages prove cohorts that signed evidence in the block.
	Lineages []Lineage
	Reads    *ReadRound
}

// Reminder stands in for a large proposal that may still be on its way. A voter that never got
// the proposal, or lacks a certificate or card that it names, sends a reminder back and is sent it whole.
type Reminder struct {
	Cohort Hash
	Round  Round
}

// Ballot is one voter's signature of the Vote for a round.
type Ballot struct {
	Cohort    Hash
	Round     Round
	Signature Signature
	// Timings are for the proposals that have come as shards since the voter's last ballot. They are not signed.
	Timings []Timing
}

// Timing is how a proposal's shards reached one voter.
type Timing struct {
	Round Round
	// Millis is, by seat, how long after the manifest most of that carrier's had come, or the greatest number if they had not.
	Millis []uint16
}

func (m *Proposal) about() Hash { return m.Cohort }
func (m *Ballot) about() Hash   { return m.Cohort }
func (m *Reminder) about() Hash { return m.Cohort }

func init() {
	register(20, &Proposal{})
	register(21, &Ballot{})
	register(34, &Reminder{})
}
