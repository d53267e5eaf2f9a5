package wire

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:256
//msgp:tuple Halt SignedHalt Tip FinalAsk Finals

// Halt is the stewards' order that an arc's holders never again vote in a generation.
type Halt struct {
	Arc        Arc    `json:"arc"`
	Generation uint32 `json:"generation"`
	// Expires keeps an order that was never used from being used much later.
	Expires Time `json:"expires"`
}

// SignedHalt is an order with its stewards' signatures.
type SignedHalt struct {
	Halt         Halt          `json:"halt"`
	Endorsements []Endorsement `json:"endorsements"`
}

// Tip is a holder's highest certified block, with the state that it leads to.
type Tip struct {
	Base Base
	// Next is the cohorts that the block, or an ancestor, hands over to.
	Next []Cohort
}

// Hash is what a revived cohort has as its Previous.
func (t *Tip) Hash() Hash { return Sum("tip", t) }

// FinalAsk hands a member of Cohort the order, and asks for its Final.
type FinalAsk struct {
	Order  SignedHalt
	Cohort Hash
	// High is the highest certificate heard of so far, whose blocks Holder should have.
	High   *Cert
	Holder Key
}

// Finals answers a FinalAsk, with the sender's statement and those that it has been passed.
type Finals struct {
	Cohort     Hash
	Statements []Final
}
