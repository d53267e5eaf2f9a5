package wire

import "github.com/lanternfield/ringcohort/internal/ring"

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:4096
//msgp:replace ring.Position with:uint64
//msgp:tuple Shortcut

// Shortcut is news of one block's votes, from its coordinator to that of another arc which the same
// transactions touch. Their clients bring the same news later, so it may be lost.
type Shortcut struct {
	// Position lies in the receiver's arc, and Cohort is the one that the sender believes in there, if any.
	Position ring.Position
	Cohort   Hash
	// From is the sender's arc.
	From Arc
	// Proposed are payments whose first arc has just put its yes in a block.
	Proposed []Hash
	// InTheWay are attempts whose intents an older vote is waiting for.
	InTheWay []Hash
	// Awaited are attempts whose vote waits in the sender's arc for the receiver's.
	Awaited []Hash
	// Certified are such attempts whose yes is in a certified block. That is not proved, and not yet final.
	Certified []Hash
	// Votes, if it is set, has committed results, each made Bare.
	Votes *Receipt
}

func init() {
	register(176, &Shortcut{})
}
