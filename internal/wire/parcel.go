package wire

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:4096
//msgp:tuple Packing ParcelOffer ParcelWant ParcelPiece ParcelNews Gap Abridged

// A parcel is a large transaction's ops, encoded as a Txn that has nothing else, and cut into pieces.

// Packing describes a parcel, and its hash names it.
type Packing struct {
	Bytes  uint32
	Pieces []Hash
}

// Hash names the parcel.
func (p *Packing) Hash() Hash { return Sum("parcel", p) }

// ParcelOffer asks a holder to fetch a parcel that the coordinator means to propose.
type ParcelOffer struct {
	Cohort  Hash
	Packing Packing
	// Helpers has a bit for each voter that passes pieces on.
	Helpers uint64
}

// ParcelWant asks for pieces, which are sent as soon as the receiver has them.
type ParcelWant struct {
	Parcel Hash
	// Pieces has a bit for each.
	Pieces uint64
}

// ParcelPiece answers a ParcelWant.
type ParcelPiece struct {
	Parcel Hash
	Index  uint8
	Data   Blob
}

// Possession is how much a peer has of a parcel.
type Possession uint8

// The degrees of possession.
const (
	HasNone Possession = iota
	HasSome
	HasAll
)

// ParcelNews answers a ParcelOffer, and follows the last piece.
type ParcelNews struct {
	Parcel Hash
	Has    Possession
}

// Gap says that the Txn-th transaction of a message, counting from 0, has a parcel's ops.
type Gap struct {
	Txn    uint32
	Parcel Hash
}

// Abridged is one of three messages, without the ops that its receiver has as parcels.
type Abridged struct {
	Cohort   Hash
	Proposal *Proposal
	Chain    *Chain
	Submit   *Submit
	// Gaps are in order.
	Gaps []Gap
}

func (m *ParcelOffer) about() Hash { return m.Cohort }
func (m *Abridged) about() Hash    { return m.Cohort }

func init() {
	register(150, &ParcelOffer{})
	register(151, &ParcelWant{})
	register(152, &ParcelPiece{})
	register(153, &ParcelNews{})
	register(154, &Abridged{})
}
