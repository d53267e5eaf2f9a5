package wire

import "github.com/lanternfield/ringcohort/internal/ring"

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:4096
//msgp:replace ring.Position with:uint64
//msgp:tuple Postponed AskLast

// Postponed is a vote that would have put an intent on a much-read key.
type Postponed struct {
	Body Hash
	At   ring.Position
	// Reads is how often the key is read in a second.
	Reads uint32
}

// AskLast is a coordinator's unproved word that it has dropped some votes, and wants them again
// with the other arcs' yeses. It takes each of them the second time, with or without.
type AskLast struct {
	Requests []Postponed
}

func init() {
	register(101, &AskLast{})
}
