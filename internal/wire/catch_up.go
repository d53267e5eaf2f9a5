package wire

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:limit arrays:65536
//msgp:tuple BlockName Fetch Chain Probe Standing Abstain

// BlockName finds a block in a holder's store.
type BlockName struct {
	Height uint64
	Hash   Hash
}

// Fetch says how far its sender has got, and asks for whatever is newer.
type Fetch struct {
	Cohort Hash
	Arc    Arc
	Height uint64
	High   Round
	// Missing is the parent of a Tail that the sender has.
	Missing *BlockName
	// Bytes is about how much the sender's link should be sent at once, or 0 for any amount.
	Bytes uint32
}

// Chain is consecutive blocks, and certificates that prove them. With no blocks, it only brings
// news of a certificate.
type Chain struct {
	Cohort Hash
	Blocks []Block
	Commit *Cert
	High   *Cert
	// Pruned means that the sender no longer has the blocks asked for, and More that it has more.
	Pruned, More bool
	// Tail means that the blocks up to the first certificate fit no message, and these are the last of them.
	Tail bool
}

// Probe asks a voter where the arc stands, on behalf of a holder that has just started.
type Probe struct {
	Cohort Hash
	Asker  Key
	Nonce  ID
}

// Standing is a voter's signed answer to a Probe.
type Standing struct {
	Probe     Probe
	Voter     Key
	High      *Cert
	End       *TermEnd
	Signature Signature
}

// Abstain tells the coordinator that a restarted voter votes only above Floor.
type Abstain struct {
	Cohort Hash
	Floor  Round
}

func (m *Fetch) about() Hash    { return m.Cohort }
func (m *Chain) about() Hash    { return m.Cohort }
func (m *Probe) about() Hash    { return m.Cohort }
func (m *Standing) about() Hash { return m.Probe.Cohort }
func (m *Abstain) about() Hash  { return m.Cohort }

func init() {
	register(29, &Chain{})
	if inPage {
		return
	}
	register(28, &Fetch{})
	register(30, &Probe{})
	register(31, &Standing{})
	register(32, &Abstain{})
}
