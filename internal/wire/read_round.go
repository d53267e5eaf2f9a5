package wire

//go:generate go tool msgp -io=false -tests=false -unexported
//go:generate gofmt -w -r "msgp.Require(b, z.Msgsize()) -> b" read_round_gen.go
//msgp:limit arrays:65536
//msgp:tuple ReadRound ReadBallot

// ReadRound asks voters to answer queries and sign the answers.
type ReadRound struct {
	Cohort Hash
	ID     uint64
	// Height is that of the certified block whose state the answers come from.
	Height  uint64
	Queries []Query
	// Check is the start of the sender's root, so that a voter can tell that its own data differs.
	Check uint32
	// Readers is empty unless the sender's checkpoints differ from the voters'.
	Readers []Grant
}

// ReadBallot is one voter's signature of the ReadVote for a ReadRound.
type ReadBallot struct {
	Cohort    Hash
	ID        uint64
	Signature Signature
	// Signed is the start of the digest that was signed, so that a voter whose answers differ is not taken for a forger.
	Signed uint32
	// Fingerprint is that of the voter's checkpoints.
	Fingerprint uint32
	// Revoked is set instead, to a key among the round's Readers.
	Revoked *Key
}

func (m *ReadRound) about() Hash  { return m.Cohort }
func (m *ReadBallot) about() Hash { return m.Cohort }

func init() {
	register(22, &ReadRound{})
	register(23, &ReadBallot{})
}
