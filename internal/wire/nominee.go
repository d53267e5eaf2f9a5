package wire

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:256
//msgp:tuple Nominee NomineesAsk Nominees Testimony

// Nominee is a cohort that a steward has drafted to begin a generation. Survivors store it before anyone signs
// its checkpoint, so that a later recovery learns of it from them.
type Nominee struct {
	Cohort    Cohort
	Root      Key
	Signature Signature
}

// NomineesAsk asks a holder for its testimony. A member that has halted first stores the nominee, if there is one.
type NomineesAsk struct {
	Cue     Cue
	Nominee *Nominee
}

// Nominees answers a NomineesAsk, with those that the testimony names, in order.
type Nominees struct {
	Testimony Testimony
	Nominees  []Nominee
}

// Testimony is a holder's word on which other histories of an arc a recovery could replace.
type Testimony struct {
	Arc           Arc
	Generation    uint32
	Asker, Holder Key
	// Stored has every nominee for the next generation that is on the holder's disk.
	Stored []Hash
	// Blank means that the disk may have lost some, and Empty that it has no copy of the arc either.
	Blank, Empty bool
	// Forked means that the holder has a history which others of this generation lack.
	Forked bool
	// Public means that it accepts connections now.
	Public    bool
	Signature Signature
}
