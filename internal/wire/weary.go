package wire

//go:generate go tool msgp -io=false -tests=false
//msgp:tuple Weary Rested

// Weary is a coordinator's word that its machine is too busy to serve its arc well.
type Weary struct {
	Cohort Hash
	// LateMicros is how late its timers ring, on average.
	LateMicros uint32
}

// Rested is a voter's reply that its own machine is far less busy, and that it would take the role.
type Rested struct {
	Cohort Hash
}

func init() {
	register(160, &Weary{})
	register(161, &Rested{})
}
