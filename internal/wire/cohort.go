package wire

import "github.com/lanternfield/ringcohort/internal/ring"

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:65536
//msgp:replace ring.Position with:uint64
//msgp:tuple Member Start Round Commit Vote Quorum Cert Link Lineage Hint Locate Located

// Member is a peer's seat in a cohort.
type Member struct {
	ID       Key
	Position ring.Position
	// Public is whether the peer accepts connections, and so can coordinate.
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

// Commit is what a vote says about the parent of its block.
type Commit struct {
	Block Hash
	Time  Time
	// Results is the Merkle root of the block's ResultCount results.
	Results     Hash
	ResultCount uint32
	// Bytes is the arc's size after the block.
	Bytes uint64
	// Next names the cohorts that take over, once the epoch has ended.
	Next []Hash
}

// Vote is the statement that voters sign. Commit is present only if Round directly follows the
// parent's round, and then a certificate commits the parent, at Height-1.
type Vote struct {
	Cohort Hash
	Round  Round
	Height uint64
	Block  Hash
	Commit *Commit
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

// Link is a past cohort and the certificate that ended its epoch.
type Link struct {
	Cohort Cohort
	End    Cert
}

// Lineage leads from an anchor of a charter or checkpoint, through Links, to Cohort.
type Lineage struct {
	// Checkpoints are those that the receiver may lack, oldest first.
	Checkpoints []SignedCharter
	Links       []Link
	Cohort      Cohort
}

// Hint is where a peer was last heard to listen. It is not proved: dialling checks the key.
type Hint struct {
	ID   Key
	Addr string
}

// Locate asks any peer who holds a position.
type Locate struct {
	Position ring.Position
	// Serial is the asker's newest checkpoint.
	Serial uint64
	// Known is a cohort that the asker trusts there, or zero. A proof may begin from it.
	Known Hash
}

// Located answers a Locate, and redirects a request that named an old cohort or went to a
// voter that does not coordinate. A peer that knows no cohort there gives only nearer peers.
type Located struct {
	Position ring.Position
	Lineage  *Lineage
	// Term says who coordinates, if the sender holds the arc.
	Term  uint64
	Holds bool
	// Hints has the cohort's public members if Holds, and otherwise peers nearer the position.
	Hints []Hint
}

func init() {
	register(1, &Locate{})
	register(2, &Located{})
}
