package wire

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:limit arrays:65536
//msgp:ignore Cohort
//msgp:vartuple cohortFields

// Cohort is who holds one arc for one epoch. Both lists are nearest first.
type Cohort cohortFields

type cohortFields struct {
	Arc Arc
	// Generation counts stewards' recoveries, and outranks Epoch.
	Generation uint32
	Epoch      uint64
	// Rules is the version of the rules that the voters run.
	Rules    uint32
	Previous Hash
	Start    Start
	Voters   []Member
	Standbys []Member
	// First is the seat from which turns as coordinator begin.
	First uint8 `json:",omitempty"`
}

const cohortFieldCount = 9

// Hash names the cohort everywhere.
func (c *Cohort) Hash() Hash { return Sum("cohort", c) }

// MarshalMsg leaves out a First of 0, so that a cohort stored before there was one keeps its hash.
func (c *Cohort) MarshalMsg(buf []byte) ([]byte, error) {
	return appendOptional(buf, (*cohortFields)(c), c.First == 0)
}

// UnmarshalMsg reads a cohort with or without First.
func (c *Cohort) UnmarshalMsg(data []byte) ([]byte, error) {
	c.First = 0
	return parseOptional(data, (*cohortFields)(c), cohortFieldCount)
}

// Msgsize bounds the encoded size.
func (c *Cohort) Msgsize() int { return (*cohortFields)(c).Msgsize() }
