package wire

import "github.com/lanternfield/ringcohort/internal/ring"

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:limit arrays:65536
//msgp:replace ring.Position with:uint64
//msgp:tuple Member Start Round Vote Quorum Cert Link Hint Located
//msgp:ignore Lineage
//msgp:vartuple lineageFields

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

// Link is a past cohort and the certificate that ended its epoch, or a bridge from it to a later one.
type Link struct {
	Cohort Cohort
	End    Cert
}

// Lineage leads from an anchor of a charter or checkpoint, through Links, to Cohort.
type Lineage lineageFields

type lineageFields struct {
	// Checkpoints are those that the receiver may lack, oldest first.
	Checkpoints []SignedCharter
	Links       []Link
	Cohort      Cohort
	// Anchors are for a receiver that has only its checkpoint's Outline.
	Anchors []AnchorPath
}

// MarshalMsg leaves out empty Anchors.
func (l *Lineage) MarshalMsg(buf []byte) ([]byte, error) {
	return appendOptional(buf, (*lineageFields)(l), len(l.Anchors) == 0)
}

// UnmarshalMsg reads either form.
func (l *Lineage) UnmarshalMsg(data []byte) ([]byte, error) {
	l.Anchors = nil
	return parseOptional(data, (*lineageFields)(l), 4)
}

// Msgsize bounds the encoded size.
func (l *Lineage) Msgsize() int { return (*lineageFields)(l).Msgsize() }

// Hint is where a peer was last heard to listen. It is not proved: dialling checks the key.
type Hint struct {
	ID   Key
	Addr string
}

// Located answers a Locate, and redirects a request that named an old cohort or went to a
// voter that does not coordinate. A peer that knows no cohort there gives only nearer peers.
type Located struct {
	Position ring.Position
	Lineage  *Lineage
	// Term says who coordinates, if the sender holds the arc.
	Term  uint64
	Holds bool
	// Hints has the cohort's public members if Holds, and otherwise peers nearer the position. A holder
	// that has stopped for a rival names a few other peers first.
	Hints []Hint
	// Named, in an answer with no proof, is how many of the first Hints are thought to hold the arc. The first of those coordinates.
	Named uint8
	// Time, for a client's lookup, committed the last block in which the cohort ran anything, or a later one if the holder has started since.
	Time *Cert
}

func init() {
	register(1, &Locate{})
	register(2, &Located{})
}
