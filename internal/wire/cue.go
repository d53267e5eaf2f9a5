package wire

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:256
//msgp:tuple Cue

// Cue is one steward's word to an arc's halted holders: catch up, or stay where you are. Anyone who
// has seen the order can make a FinalAsk, so a holder that has had a cue ignores the Settle of those.
// A member that accepts connections passes it on to those that do not.
type Cue struct {
	Arc        Arc
	Generation uint32
	// Time orders the cues, so that an old one cannot be played again.
	Time      Time
	Settle    bool
	Root      Key
	Signature Signature
}

func init() {
	register(125, &Cue{})
}
