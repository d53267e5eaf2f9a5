package wire

//go:generate go tool msgp -io=false -tests=false
//msgp:tuple ClockHint

// ClockHint tells a coordinator what a voter's clock reads, so that it can give blocks Clocks that the voter will sign.
type ClockHint struct {
	Cohort Hash
	Now    Time
}

func (m *ClockHint) about() Hash { return m.Cohort }

func init() { register(122, &ClockHint{}) }
