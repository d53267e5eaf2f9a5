package wire

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:65536
//msgp:tuple Manifest Shard ShardsWanted

// Manifest stands for a proposal that its coordinator has cut into shards, and given to other voters to carry.
type Manifest struct {
	Cohort Hash
	Round  Round
	// Bytes is the length of the encoded proposal, which sets how many of the shards rebuild it.
	Bytes uint32
	// Carriers and Sums are, by shard, the seat that sends it and its Sum.
	Carriers []byte
	Sums     []ID
	// DueMillis is how long after this message the shards should come.
	DueMillis uint16
	// Proposal is not sent. It tells the sender's own meters what the shards hold.
	Proposal *Proposal `msg:"-"`
}

// Shard is one piece of a proposal's erasure code.
type Shard struct {
	Cohort Hash
	Round  Round
	Index  uint8
	Data   []byte
	// Carry asks the receiver to send it to the other voters. It counts only from the coordinator.
	Carry bool
}

// Sum is long enough that no carrier can find another shard with the same in the time of a round.
func (s *Shard) Sum() ID {
	sum := Sum("shard", &Shard{Cohort: s.Cohort, Round: s.Round, Index: s.Index, Data: s.Data})
	return ID(sum[:len(ID{})])
}

// ShardsWanted asks the coordinator for enough shards to rebuild a proposal.
type ShardsWanted struct {
	Cohort Hash
	Round  Round
	// Has has a bit for each shard that has come.
	Has uint64
}

// ProposalIn is the proposal that a message is, or that its sender made it from, or nil.
func ProposalIn(m Message) *Proposal {
	switch m := m.(type) {
	case *Proposal:
		return m
	case *Manifest:
		return m.Proposal
	}
	return nil
}

func (m *Manifest) about() Hash     { return m.Cohort }
func (s *Shard) about() Hash        { return s.Cohort }
func (m *ShardsWanted) about() Hash { return m.Cohort }

func init() {
	if inPage {
		return
	}
	register(104, &Manifest{})
	register(105, &Shard{})
	register(106, &ShardsWanted{})
}
