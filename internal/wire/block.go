package wire

//go:generate go tool msgp -io=false -tests=false -unexported
//go:generate gofmt -w -r "msgp.Require(b, z.Msgsize()) -> b" block_gen.go
//msgp:limit arrays:65536
//msgp:ignore Block Clocks
//msgp:vartuple blockFields

// Block is one step of an arc's history.
type Block blockFields

type blockFields struct {
	Round  Round
	Height uint64
	// Parent is the cohort's hash in an epoch's first block.
	Parent  Hash
	Time    Time
	Entries []Entry
	// Full makes writes that would grow the arc fail, because its holders have no room.
	Full bool
	// Next ends the epoch: one cohort for a handoff, two for a split.
	Next []Cohort
	// Reports are what Next follows from.
	Reports []SeatReport
	// Salt makes a term's first block unlike any that a start from the same disks and clocks could make. Nothing reads it.
	Salt uint64
	// Slow and Fast are its Clocks, if it needs any.
	Slow, Fast Time
	// ByBodies says how it is hashed: see Digest. Rules before 8 never set it.
	ByBodies bool
}

// Clocks is about what the slowest and the fastest clock of a super-majority read. Keys expire by them.
type Clocks struct{ Slow, Fast Time }

// Clocks is zero unless the block counts a ttl or meets a key that expires.
func (b *Block) Clocks() Clocks { return Clocks{b.Slow, b.Fast} }

// MarshalMsg leaves out empty Reports, Salt, Clocks and ByBodies, so that a block stored before there were any keeps its hash.
func (b *Block) MarshalMsg(buf []byte) ([]byte, error) {
	return appendOptional(buf, (*blockFields)(b), len(b.Reports) == 0, b.Salt == 0, b.Slow == 0, b.Fast == 0, !b.ByBodies)
}

// UnmarshalMsg reads a block with or without them.
func (b *Block) UnmarshalMsg(data []byte) ([]byte, error) {
	b.Reports, b.Salt, b.Slow, b.Fast, b.ByBodies = nil, 0, 0, 0, false
	return parseFields(data, (*blockFields)(b), blockFieldCount-5, blockFieldCount)
}

// Msgsize bounds the encoded size.
func (b *Block) Msgsize() int { return (*blockFields)(b).Msgsize() }

const blockFieldCount, fieldsBeforeEntries = 12, 4
