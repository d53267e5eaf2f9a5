package wire

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:256
//msgp:tuple Cue Turn Presence

// CueKind is what a cue asks of halted holders.
type CueKind uint8

// The kinds of cue. Every kind is answered with a Presence.
const (
	// CueCount changes nothing.
	CueCount CueKind = iota
	CueCatchUp
	// CueSettle keeps a holder where it is, and ends its turn.
	CueSettle
)

// Cue is one steward's word to an arc's holders during a recovery. Anyone who has seen the order can
// make a FinalAsk, so only a cue moves a halted holder or stops it.
type Cue struct {
	Arc        Arc
	Generation uint32
	Kind       CueKind
	// Asker is the key that the steward connects with. Members that accept connections pass its
	// cues on to those that do not, and their answers back.
	Asker Key
	// Turns are those that the cue is good for, and 0 for a member that is not listed.
	Turns     []Turn
	Root      Key
	Signature Signature
}

// Turn counts the times that a member has been told to settle, so that no cue outlives the next.
type Turn struct {
	Member Key
	Number uint64
}

// Presence is a holder's answer to a cue. Unlike a Final, it promises nothing.
type Presence struct {
	Arc        Arc
	Generation uint32
	Asker      Key
	Turn       Turn
	// Cohort is the one that the holder has reached, and Epoch is that cohort's.
	Cohort Hash
	Epoch  uint64
	// Synced marks the second answer to a CueCount, which waits until the holder's disk has synced a write.
	Synced bool
	// Blank and Next are as in a Final.
	Blank, Halted bool
	Next          []Cohort
	Signature     Signature
}
