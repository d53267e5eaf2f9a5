package wire

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:65536
//msgp:tuple Checkup Health AppUsage

// Checkup asks a holder how its arc is doing. Any card holder may ask.
type Checkup struct {
	Cohort Hash
	// Apps asks what each app stores. Only a steward is told.
	Apps bool
}

// Health is one holder's unproved view of its arc. It is only ever shown to people.
type Health struct {
	Cohort  Hash
	Term    uint64
	Height  uint64
	Bytes   uint64
	Current bool
	// Down are the members that seem to be away or say that they cannot vote, and Copying the peers that are taking a copy.
	Down    []Key
	Copying []Key
	// Rules has the newest rules that each voter says it can run, or 0 where that is not known.
	Rules []uint32
	Apps  []AppUsage
}

// MaxAppUsages bounds the Apps of one Health.
const MaxAppUsages = 1 << 16

// AppUsage is what an app's keys take in one arc.
type AppUsage struct {
	App   ID
	Bytes uint64
}

func init() {
	register(130, &Checkup{})
	register(131, &Health{})
}
