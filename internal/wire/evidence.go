package wire

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:64
//msgp:tuple Summons Charge Witness Neglect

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

func (m *Summons) about() Hash { return m.Cert.Vote.Cohort }
func (m *Charge) about() Hash  { return m.Cohort }
func (m *Witness) about() Hash { return m.Cohort }

func init() {
	if inPage {
		return
	}
	register(112, &Summons{})
	register(113, &Charge{})
	register(114, &Witness{})
	register(115, &Neglect{})
}
