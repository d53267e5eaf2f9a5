package wire

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:65536
//msgp:tuple Checkup Health Load AppUsage

// Checkup asks a holder how its arc is doing. Any card holder may ask.
type Checkup struct {
	Cohort Hash
	// Apps asks what each app stores. Only a steward is told.
	Apps bool
}

// Health is one holder's unproved view of its arc. It is only ever shown to people. A voter whose machine is strained sends its coordinator one unasked.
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
	Load  Load
}

// Load is what one holder has lately seen of its arc, and of its own machine. Only a coordinator sees the reads and the waits.
type Load struct {
	// WritesPerS counts each step of a transaction.
	WritesPerS  float64 `json:"writes_per_s"`
	ReadsPerS   float64 `json:"reads_per_s"`
	RefusedPerS float64 `json:"refused_per_s"`
	// A write's wait is from its coming to its receipt: in the queue, and then in rounds. All but the first two are means.
	WaitP50Ms float64 `json:"wait_p50_ms"`
	WaitP99Ms float64 `json:"wait_p99_ms"`
	QueueMs   float64 `json:"queue_ms"`
	RoundsMs  float64 `json:"rounds_ms"`
	// BacklogMs and SyncMs are the waits for its uplink and for its disk.
	BacklogMs float64 `json:"backlog_ms"`
	SyncMs    float64 `json:"sync_ms"`
	// Stalled is the share of the time in which it could not run, and Sending that in which its uplink was busy.
	Stalled float64 `json:"stalled_share"`
	Sending float64 `json:"sending_share"`
	// Lost is the share of voters' packets that did not arrive. A coordinator leaves out its own, since it also sends to the slowest.
	Lost float64 `json:"lost_share"`
}

// RequestsPerS is the writes and the reads.
func (l *Load) RequestsPerS() float64 { return l.WritesPerS + l.ReadsPerS }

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
