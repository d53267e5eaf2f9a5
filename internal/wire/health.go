package wire

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:256
//msgp:tuple Checkup Health

// Checkup asks a holder how its arc is doing. Any card holder may ask.
type Checkup struct {
	Cohort Hash
}

// Health is one holder's unproved view of its arc. It is only ever shown to people.
type Health struct {
	Cohort  Hash
	Term    uint64
	Height  uint64
	Bytes   uint64
	Current bool
	// Down are the members that seem to be away, and Copying the peers that are taking a copy.
	Down    []Key
	Copying []Key
}

func init() {
	register(130, &Checkup{})
	register(131, &Health{})
}
