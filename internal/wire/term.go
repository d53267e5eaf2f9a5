package wire

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:limit arrays:65536
//msgp:tuple TermVote Complaint TermEnd Timeout TermProof Pass

// TermVote is the statement that a complaint or a timeout signs. A complaint's High is zero.
type TermVote struct {
	Cohort Hash
	Term   uint64
	High   Round
}

// Complaint asks the coordinator of Term to take over. It binds its signer to nothing.
type Complaint struct {
	Cohort    Hash
	Term      uint64
	Signature Signature
}

// TermEnd is more than f complaints, which oblige every voter to leave the terms before Term.
type TermEnd struct {
	Cohort     Hash
	Term       uint64
	Complaints Quorum
}

// Timeout is a voter's promise never again to vote before Term, with its highest certificate.
type Timeout struct {
	End       TermEnd
	High      *Cert
	Signature Signature
}

// TermProof is a super-majority's timeouts. Highs are the rounds that they reported, in order.
type TermProof struct {
	Timeouts Quorum
	Highs    []Round
}

// Pass is a coordinator's request that voters move to Term.
type Pass struct {
	Cohort Hash
	Term   uint64
}

func (m *Complaint) about() Hash { return m.Cohort }
func (m *TermEnd) about() Hash   { return m.Cohort }
func (m *Timeout) about() Hash   { return m.End.Cohort }
func (m *Pass) about() Hash      { return m.Cohort }

func init() {
	if inPage {
		return
	}
	register(24, &Complaint{})
	register(25, &TermEnd{})
	register(26, &Timeout{})
	register(27, &Pass{})
}
