package wire

import "github.com/lanternfield/ringcohort/internal/ring"

//go:generate go tool msgp -io=false -tests=false -unexported
//go:generate gofmt -w -r "msgp.Require(b, z.Msgsize()) -> b" result_gen.go
//msgp:limit arrays:65536
//msgp:replace ring.Position with:uint64
//msgp:tuple Item OpResults Ticket Result Proven Receipt
//msgp:ignore Listed OpResult
//msgp:vartuple listedFields opResultFields

// These records are what an arc answers, and the proof of it.

// Kind is what a key holds.
type Kind uint8

// The kinds of key.
const (
	KindAbsent Kind = iota
	KindValue
	KindCounter
	KindList
	KindCollection
)

// HasItems reports whether such a key is read a page at a time.
func (k Kind) HasItems() bool { return k == KindList || k == KindCollection }

// Item is one element of a list or collection, with an id that never changes or repeats.
type Item struct {
	ID    uint64
	Value Blob
}

// Listed is one key in a page of OpList or OpScan. A list's items need a get of their own.
type Listed listedFields

type listedFields struct {
	Name    Name
	Label   Blob
	Kind    Kind
	Version uint64
	Value   Blob
	Number  int64
	Expires Time
}

const listedFieldCount = 7

// MarshalMsg leaves out an empty Expires, which rules before 6 never set.
func (l *Listed) MarshalMsg(buf []byte) ([]byte, error) {
	all, err := (*listedFields)(l).MarshalMsg(buf)
	return trimOptional(all, len(buf), l.Expires == 0), err
}

// UnmarshalMsg reads either form.
func (l *Listed) UnmarshalMsg(data []byte) ([]byte, error) {
	if err := checkFields(data, listedFieldCount-1, listedFieldCount); err != nil {
		return data, err
	}
	l.Expires = 0
	return (*listedFields)(l).UnmarshalMsg(data)
}

// Msgsize counts nothing for what is left out, since the results of stored blocks depend on it.
func (l *Listed) Msgsize() int {
	return (*listedFields)(l).Msgsize() - countOmitted(l.Expires == 0)*Time(0).Msgsize()
}

// OpResult is a key's state after an op. Only a get fills in its contents.
type OpResult opResultFields

type opResultFields struct {
	// Op is the op's index in its transaction or query.
	Op   uint16
	Kind Kind
	// Version is 0 for an absent key, and after an add in escrow, which has no Number either.
	Version uint64
	Value   Blob
	// Number is a counter's balance or a list's length.
	Number int64
	Items  []Item
	// Item is the id that an append gave, the Edited that a get asked for, or the Item to ask for an OpScan's sequel with.
	Item uint64
	// More is whether a page has a sequel. A page of keys may have one even if it is empty.
	More bool
	// Keys is a page of OpList or OpScan, and After is the Name to ask for its sequel with.
	Keys  []Listed
	After Name
	// TooLarge marks a get whose value did not fit in a query's answer.
	TooLarge bool
	// Expires is 0 for a key that never does.
	Expires Time
	// Pending names the newest insert that a get has passed, and that its reader must wait for.
	Pending uint64
}

const opResultFieldCount = 13

// MarshalMsg leaves out an empty Expires and Pending, which rules before 6 never set.
func (r *OpResult) MarshalMsg(buf []byte) ([]byte, error) {
	all, err := (*opResultFields)(r).MarshalMsg(buf)
	return trimOptional(all, len(buf), r.Expires == 0, r.Pending == 0), err
}

// UnmarshalMsg reads either form.
func (r *OpResult) UnmarshalMsg(data []byte) ([]byte, error) {
	if err := checkFields(data, opResultFieldCount-2, opResultFieldCount); err != nil {
		return data, err
	}
	r.Expires, r.Pending = 0, 0
	return (*opResultFields)(r).UnmarshalMsg(data)
}

// Msgsize counts nothing for what is left out, since the results of stored blocks depend on it.
func (r *OpResult) Msgsize() int {
	return (*opResultFields)(r).Msgsize() - countOmitted(r.Expires == 0, r.Pending == 0)*Time(0).Msgsize()
}

// OpResults is a list of results that can be hashed.
type OpResults []OpResult

// Ticket matches a Result to whoever waits for it.
type Ticket struct {
	Body Hash
	Step Step
}

// Verdict is an arc's word on one attempt.
type Verdict uint8

// The verdicts.
const (
	// VerdictCommitted is a yes that has been applied.
	VerdictCommitted Verdict = iota + 1
	// VerdictCheckFailed is a no: a check or bound failed, a counter would overflow, or a list
	// lacks an item.
	VerdictCheckFailed
	// VerdictWrongKind is a no: an op does not suit what its key holds.
	VerdictWrongKind
	// VerdictTooLarge is a no: a group or the results would pass their limit.
	VerdictTooLarge
	// VerdictFull is a no: the arc or the app's quota has no room.
	VerdictFull
	// VerdictDuplicate is a no: another attempt at the request committed, and Ops are its results.
	VerdictDuplicate
	// VerdictMismatch is a no: the request id belongs to a different request.
	VerdictMismatch
	// VerdictRetry is a no that asks for a new attempt, with a deadline after Floor.
	VerdictRetry
	// VerdictLate is a no: the deadline has passed.
	VerdictLate
	// VerdictTooOld is a no to every intent that remains, but the attempt may have committed
	// and been forgotten.
	VerdictTooOld
	// VerdictYes is a yes that holds an intent.
	VerdictYes
	// VerdictRead answers gets that all lie in one arc. It leaves no trace, and is no vote.
	VerdictRead
	// VerdictWait is no vote yet: ask again.
	VerdictWait
	// VerdictEarly is no vote yet: the deadline is too far ahead.
	VerdictEarly
	// VerdictDone ends a StepResolve, StepHorizon, StepForget or StepCensus.
	VerdictDone
	// VerdictDenied is a no: a member lacks the right, or the group's secret has changed.
	VerdictDenied
	// VerdictUngranted says the same to a pass for which the arc stores nothing. So it is no vote.
	VerdictUngranted
	// VerdictFirm is a VerdictYes that the attempt's signer can no longer take back.
	VerdictFirm
)

// Yes reports whether the verdict is a vote to commit. If the attempt has Hashlocks, its signer may yet take a VerdictYes back.
func (v Verdict) Yes() bool { return v == VerdictCommitted || v == VerdictYes || v == VerdictFirm }

// No reports whether the verdict proves that the attempt can never gather every yes.
func (v Verdict) No() bool {
	return v >= VerdictCheckFailed && v <= VerdictTooOld || v == VerdictDenied
}

// Result is what one transaction of an entry came to.
type Result struct {
	Ticket  Ticket
	App     ID
	ID      ID
	Attempt uint32
	// Arc says which keys the verdict covers: those of the transaction that lie in it.
	Arc     Arc
	Verdict Verdict
	// Detail says why a request failed.
	Detail string
	// Floor is the deadline that a retry must exceed, the horizon of a StepHorizon, the soonest expiry
	// among the keys that a StepResolve wrote, or how many request ids a StepForget swept away.
	Floor Time
	// Shared marks a yes, or its resolution, that other arcs' votes go with.
	Shared bool
	// Hot is a position that other transactions contend for. Only rules 3 set it.
	Hot *ring.Position
	// Ops has a result for each op in Arc, in order.
	Ops OpResults
	// Digest stands for Ops in a Bare result.
	Digest Blob
}

// Bare is the result as evidence, which leaves out what the ops returned.
func (r *Result) Bare() Result {
	bare, digest := *r, Sum("ops", &r.Ops)
	bare.Ops, bare.Digest = nil, digest[:]
	return bare
}

// Hash is the result's leaf in its block's Merkle tree. It needs Ops, so nobody can pass off a
// bare result as a whole one.
func (r *Result) Hash() Hash {
	s := scratches.Get().(*scratch)
	defer scratches.Put(s)
	s.digest, s.bare = s.sum("ops", &r.Ops), *r
	s.bare.Ops, s.bare.Digest = nil, s.digest[:]
	return s.sum("result", &s.bare)
}

// BareHash is the same leaf, from a Bare result.
func (r *Result) BareHash() Hash { return Sum("result", r) }

// Proven is a result and its Merkle path.
type Proven struct {
	Result Result
	Index  uint32
	Path   []Hash
}

// Receipt proves results of one committed block.
type Receipt struct {
	Cert    Cert
	Results []Proven
}
