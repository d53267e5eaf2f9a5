package wire

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:65536
//msgp:tuple DecidedRound

// DecidedRound is a round of reads that see past intents.
type DecidedRound struct {
	Round ReadRound
	// Entries are those intents' resolutions, but for any that a proposal has carried.
	Entries []Entry
	// Lineages prove the cohorts that signed the entries' evidence.
	Lineages []Lineage
}

func (m *DecidedRound) about() Hash { return m.Round.Cohort }

func init() {
	if inPage {
		return
	}
	register(140, &DecidedRound{})
}
