package wire

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:64
//msgp:tuple Pledge Equivocation Summons Charge Witness Neglect

// Pledge is a coordinator's signed word that Block is its only proposal for a round. A voter that
// doubts its coordinator sends one on, for others to compare with theirs.
type Pledge struct {
	Cohort Hash
	Round  Round
	// Reign is drawn at random, and kept only in memory, each time a peer takes the role.
	Reign     ID
	Block     Hash
	Signature Signature
}

// Equivocation is two pledges of different blocks for one round of one reign.
type Equivocation struct {
	Signer        Key
	First, Second Pledge
}

// Summons asks a voter to store a certified block and sign its vote. A Ballot answers it.
type Summons struct {
	Cert Cert
}

// Charge is a coordinator's request that voters summon one that has stopped voting.
type Charge struct {
	Cohort  Hash
	Accused Key
}

// Witness is a voter's signed word that another was alive and ignored its summons.
type Witness struct {
	Cohort         Hash
	Accused, Voter Key
	Time           Time
	Signature      Signature
}

// Neglect is more than f witnesses against one voter of one cohort.
type Neglect struct {
	Witnesses []Witness
}

func init() {
	register(110, &Pledge{})
	register(111, &Equivocation{})
	register(112, &Summons{})
	register(113, &Charge{})
	register(114, &Witness{})
	register(115, &Neglect{})
}
