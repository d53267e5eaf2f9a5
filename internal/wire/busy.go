package wire

import "github.com/lanternfield/ringcohort/internal/ring"

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:4096
//msgp:replace ring.Position with:uint64
//msgp:tuple Postponed AskLast

// Postponed is a vote that would have put an intent on a busy key.
type Postponed struct {
	Body Hash
	At   ring.Position
	// Load is how much the intent would be in the way, in reads a second.
	Load uint32
	// Crowded is whether the key is to take no intent at all, so that a vote need not come before the others' yeses.
	Crowded bool
	// Unread is whether hardly anything but its like uses the key.
	Unread bool
	// Stalled is whether the arc has had votes for a while, and committed nothing.
	Stalled bool
}

// AskLast is a coordinator's unproved word that it has dropped some votes, and wants them again
// with the other arcs' yeses. It takes them without if their sender insists. It answers a probe
// that does not insist in the same way, where it could have shown Life, which is twenty times as long.
type AskLast struct {
	Requests []Postponed
}

func init() {
	register(175, &AskLast{})
}
