package wire

import "github.com/lanternfield/ringcohort/internal/ring"

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:limit arrays:65536
//msgp:replace ring.Position with:uint64
//msgp:tuple Member Start Round Vote Quorum Cert

// Member is a peer's seat in a cohort.
type Member struct {
	ID       Key
	Position ring.Position
	// Public is whether the peer accepts connections, and so is preferred as coordinator.
	Public bool
}

// Start is the state that an epoch begins from.
type Start struct {
	Height uint64
	Time   Time
	Bytes  uint64
}

// Round is one chance to certify a block: the Step-th of a coordinator's Term.
type Round struct {
	Term uint64
	Step uint64
}

// After reports whether r is later than other.
func (r Round) After(other Round) bool {
	return r.Term > other.Term || r.Term == other.Term && r.Step > other.Step
}

// Next is the round that directly follows r.
func (r Round) Next() Round { return Round{Term: r.Term, Step: r.Step + 1} }

// Vote is the statement that voters sign. Commit is present only if the proposal named a certificate
// of its own term, and then a certificate on the vote commits that one's block.
type Vote struct {
	Cohort Hash
	Round  Round
	Height uint64
	Block  Hash
	Commit *Commit
}

// Committed is the height of the block that Commit names, or 0 if there is none.
func (v *Vote) Committed() uint64 {
	if v.Commit == nil {
		return 0
	}
	return v.Height - 1 - uint64(v.Commit.Between)
}

// Quorum is signatures by the voters whose bits are set, lowest bit first.
type Quorum struct {
	Signers    uint64
	Signatures []Signature
}

// Cert is a vote that a super-majority signed.
type Cert struct {
	Vote   Vote
	Quorum Quorum
}

// Name is the certificate for a receiver that has it already.
func (c *Cert) Name() *Cert {
	return &Cert{Vote: Vote{Round: c.Vote.Round, Height: c.Vote.Height, Block: c.Vote.Block}}
}
