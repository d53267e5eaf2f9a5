package wire

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:64
//msgp:tuple Bucket Vouch PartsVouch CopyQuestion CopyAsk CopyStanding CopyReport CopyFetch CopyPiece

// Bucket is one line of a manifest, which is its buckets' encodings end to end. A bucket starts
// where the one before it ends, or at the start of the arc's next range.
type Bucket struct {
	End   Blob
	Hash  Hash
	Bytes uint64
}

// Vouch is a voter's word that a manifest describes its arc's state at Base.
type Vouch struct {
	Base     Base
	Manifest Hash
}

// PartsVouch is the same word for ever longer beginnings of that manifest.
type PartsVouch struct {
	Base      Base
	Manifests []Hash
}

// CopyQuestion asks a voter where it stands and, if Hold is set, to keep its state at Height for a
// while. The receiver signs it, and so does the voter in each answer.
type CopyQuestion struct {
	Cohort   Hash
	Receiver Key
	Voter    Key
	// Nonce names the receiver's attempt, and Seq orders its questions to one voter.
	Nonce  ID
	Seq    uint64
	Hold   bool
	Height uint64
	// Scan asks for a vouch too, which costs the voter a pass over the arc.
	Scan bool
	// Gentle marks a question that is in no hurry, whose scan is paced.
	Gentle bool
}

// CopyAsk carries a question, perhaps through a public voter. A CopyReport answers it, and another
// follows each change.
type CopyAsk struct {
	Question  CopyQuestion
	Signature Signature
}

// CopyHolding is whether a voter has the state that it was asked to keep.
type CopyHolding uint8

// The answers to a CopyAsk.
const (
	// HoldingNone answers an ask without Hold.
	HoldingNone CopyHolding = iota
	// HoldingSoon means that the voter has not reached the height yet.
	HoldingSoon
	HoldingNow
	// HoldingNever means that the height is past or too far ahead.
	HoldingNever
)

// CopyStanding is the statement that a voter signs for a receiver.
type CopyStanding struct {
	Question CopyQuestion
	Height   uint64
	Bytes    uint64
	// Shared lists the heights of recent snapshots that another receiver could use too.
	Shared  []uint64
	Holding CopyHolding
	Vouch   *Vouch
	Parts   *PartsVouch
}

// CopyReport answers a CopyAsk.
type CopyReport struct {
	Standing  CopyStanding
	Signature Signature
	// Manifest comes along if it is short, which saves a round trip.
	Manifest Blob
}

// CopyFetch asks for the records from Start up to End in a snapshot. If End is empty, it asks for
// the manifest or part whose hash is Start.
type CopyFetch struct {
	Cohort Hash
	Height uint64
	// Salt names the fetch, and is mixed into the digests.
	Salt       uint64
	Start, End Blob
	// Digests has four bytes for each record that the receiver has in the range.
	Digests Blob
	// Filler asks, in the lab only, for so many bytes of declared data in place of records.
	Filler uint64
}

// CopyPiece answers a CopyFetch.
type CopyPiece struct {
	Salt uint64
	// Gone means that the holder cannot serve this snapshot.
	Gone bool
	// Keep has a bit for each digest, set if the snapshot has that record.
	Keep Blob
	// Data is the other records, in order, or the manifest.
	Data Blob
	// Filler is the bytes that the lab's network charges for the piece, besides its own.
	Filler   uint64
	Priority CopyPriority
}

// CopyPriority is how a holder ranks a copy. It only steers timing.
type CopyPriority uint8

// A seat waits for an urgent copy. Any other can wait, and trickles if the holder has writes to serve.
const (
	CopyUrgent CopyPriority = iota
	CopyCanWait
	CopyTrickles
)

func init() {
	register(80, &CopyAsk{})
	register(81, &CopyReport{})
	register(82, &CopyFetch{})
	register(83, &CopyPiece{})
}
