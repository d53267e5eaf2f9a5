package wire

//go:generate go tool msgp -io=false -tests=false
//msgp:tuple Copying SizeAsk ArcSize ClockAsk ClockReading

// Copying is a voter's word that it cannot vote until it has copied its arc.
type Copying struct {
	Cohort Hash
}

// SizeAsk asks a peer how large the arc nearest to it is. An ArcSize answers it.
type SizeAsk struct {
	Nonce uint64
}

// ArcSize is one peer's unproved word of an arc's size.
type ArcSize struct {
	Nonce uint64
	Arc   Arc
	Bytes uint64
}

// ClockAsk asks a peer what its clock reads. A ClockReading answers it.
type ClockAsk struct {
	Nonce uint64
}

// ClockReading is one peer's unproved word of the time.
type ClockReading struct {
	Nonce uint64
	Now   Time
}

func init() {
	if inPage {
		return
	}
	register(224, &Copying{})
	register(225, &SizeAsk{})
	register(226, &ArcSize{})
	register(230, &ClockAsk{})
	register(231, &ClockReading{})
}
