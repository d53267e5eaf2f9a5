package wire

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:64
//msgp:tuple LineageAsk LineagePage Cited

// LineageAsk asks for the lineage of a cohort that the receiver has just named.
type LineageAsk struct {
	Cohort Hash
	// Serial is the asker's newest checkpoint.
	Serial uint64
	// Known are cohorts that the asker trusts there. A page may begin from any of them.
	Known []Hash
	Wants Wants
}

// LineagePage answers a LineageAsk. Its links may stop short of the cohort. It has no lineage if the
// sender does not know the cohort.
type LineagePage struct {
	Cohort  Hash
	Lineage *Lineage
}

// Cited tells a cohort's voters of arcs whose results are on their way into a block.
type Cited struct {
	Cohort Hash
	Arcs   []Arc
}

func init() {
	register(220, &LineageAsk{})
	register(221, &LineagePage{})
	register(222, &Cited{})
}
