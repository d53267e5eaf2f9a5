package wire

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:limit arrays:65536
//msgp:tuple Holding
//msgp:ignore Base
//msgp:vartuple Safety baseFields

// Base is a committed block without its contents: all that is needed to carry on from its state.
type Base baseFields

type baseFields struct {
	Cohort Hash
	Round  Round
	Height uint64
	Block  Hash
	Time   Time
	Tally  Tally
	// Earliest and Latest bound the times of its term's blocks, up to this one. They are zero if
	// those are not known, and before rules 5.
	Earliest, Latest Time
	// Opening is as in a Commit.
	Opening uint64
}

const baseFieldCount = 9

// MarshalMsg leaves out times that are not known.
func (b *Base) MarshalMsg(buf []byte) ([]byte, error) {
	return appendOptional(buf, (*baseFields)(b), b.Earliest == 0, b.Latest == 0, b.Opening == 0)
}

// UnmarshalMsg reads a Base with or without them.
func (b *Base) UnmarshalMsg(data []byte) ([]byte, error) {
	b.Earliest, b.Latest, b.Opening = 0, 0, 0
	return parseFields(data, (*baseFields)(b), baseFieldCount-3, baseFieldCount)
}

// Msgsize bounds the encoded size.
func (b *Base) Msgsize() int { return (*baseFields)(b).Msgsize() }

// Safety is what a voter must remember to keep its promises.
type Safety struct {
	Voted Round
	High  *Cert
	End   *TermEnd
	// Blank marks a holder that began from a copy, and so knows nothing of its earlier votes.
	Blank bool
	// Last is the block signed in round Voted. Records stored under rules 3 lack it, and need none.
	Last Hash
}

// Duty is why a peer keeps a Holding.
type Duty uint8

// The duties.
const (
	// DutyFollow is a whole copy that keeps up with its cohort.
	DutyFollow Duty = iota + 1
	// DutyCopy is a copy that is not yet whole.
	DutyCopy
	// DutyArchive is the last blocks of an ended epoch, kept for holders that lag.
	DutyArchive
	// DutyRelease is data that the peer no longer keeps current, and may not yet delete.
	DutyRelease
	// DutySpare is released data that a later cohort has been seen to do without.
	DutySpare
)

// Holding is a peer's stored note of something that it keeps.
type Holding struct {
	Duty Duty
	Arc  Arc
	// Lineage is the cohort that it belongs, or last belonged, to.
	Lineage Lineage
	Since   Time
	Bytes   uint64
}
