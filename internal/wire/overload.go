package wire

import "github.com/lanternfield/ringcohort/internal/ring"

//go:generate go tool msgp -io=false -tests=false
//msgp:replace ring.Position with:uint64
//msgp:tuple Upheaval Redirect RequestToSend ClearToSend

// Redirect tells the sender of a request that has the right cohort who coordinates it. It is a fifth the size of
// a Located, which matters when a crowd turns to voters whose uplinks are full.
type Redirect struct {
	Cohort Hash
	Term   uint64
	Hints  []Hint
}

// Upheaval tells a client that much of the ring is out of reach, or has just come back, so that lateness is no sign of a fault.
type Upheaval struct{}

// RequestToSend stands in for a large write until a voter has room for it. The answer is a ClearToSend or a Refusal.
type RequestToSend struct {
	Position ring.Position
	Cohort   Hash
	// Request is the hash of the transaction, and Deadline its own.
	Request  Hash
	Deadline Time
	Bytes    uint32
}

// ClearToSend asks for the write that a RequestToSend named.
type ClearToSend struct {
	Cohort  Hash
	Request Hash
}

func init() {
	register(15, &Redirect{})
	register(16, &RequestToSend{})
	register(17, &ClearToSend{})
	register(18, &Upheaval{})
}
