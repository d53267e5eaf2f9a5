package wire

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:65536
//msgp:tuple CarrierOffer Listen Replies

// CarrierOffer asks a client to take a busy coordinator's replies from another member of the cohort.
type CarrierOffer struct {
	Cohort  Hash
	Carrier Hint
	// Token stands for the client between the coordinator and the carrier.
	Token uint64
}

// Listen takes up an offer. The client sends it to the carrier, which passes it to the coordinator.
type Listen struct {
	Cohort Hash
	Token  uint64
	// Stop, which either of them sends to the coordinator, ends that. A client's does only if it has Got too few results and answers from the carrier.
	Stop bool
	Got  uint32
}

// Replies is a receipt or answers for several clients, to be sent to each.
type Replies struct {
	Receipt *Receipt
	Answers *Answers
	// Tokens has the client of each result or answer.
	Tokens []uint64
}

func init() {
	register(107, &CarrierOffer{})
	register(108, &Listen{})
	register(109, &Replies{})
}
