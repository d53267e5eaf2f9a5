package wire

import (
	"github.com/tinylib/msgp/msgp"

	"github.com/lanternfield/ringcohort/internal/ring"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//go:generate gofmt -w -r "msgp.Require(b, z.Msgsize()) -> b" txn_gen.go
//msgp:limit arrays:65536
//msgp:tuple Name Check Word Entry
//msgp:ignore Op Txn Signed
//msgp:vartuple opFields txnFields signedFields

// These records are what an app asks of an arc.

// Name is a key's blinded name. A key without a {group} tag is a group of its own, and its Key
// is zero or equals its Group.
type Name struct {
	Group ID
	Key   ID
}

// Position is where an app's key lies on the ring.
func (n Name) Position(app ID) ring.Position {
	var both [32]byte
	copy(both[copy(both[:], app[:]):], n.Group[:])
	return ring.PositionOf(both[:])
}

// CheckKind says what a Check tests.
type CheckKind uint8

// The kinds of check. Version 0 means that the key does not exist.
const (
	CheckVersion CheckKind = iota + 1
	CheckExists
	// CheckAbsentSince holds if the key has not existed since a get gave the mark in Version.
	CheckAbsentSince
	// CheckReserved holds if the run in Version has the app's reservation in the key's arc.
	CheckReserved
)

// EmptyIsAbsent, as the Limit of an append or an expire, leaves no expiry on a list that the op finds empty. Rules before 7 ignore it.
const EmptyIsAbsent = 1

// WantMark, as a get's Amount, asks for a mark in the result's Item if the key is absent.
const WantMark = 1

// WantEdited, as a get's Amount, asks for a list's Edited in the result's Item.
// A remove's Amount, if set, is such a mark, since which its list must have had no edit.
const WantEdited = 2

// WantErasures, as a listing's Amount, asks for the Erasures that every scan gets.
const WantErasures = 3

// WantVersion, as the Amount of a get or a listing, leaves out values and items.
const WantVersion = 4

// WantChanges, as an OpList's Amount, asks for the keys that have changed from the height in Item on, and at that height
// after Name.Key. Awaits is the reader's version of the key that is the group's name. A deleted key is listed as absent, and
// the result's Item and After are where to go on.
//
// With no Item it asks for a plain page of keys, and with one that is too old it gets the first. The result then has
// no Item, and its Version is the height at which the group's log now ends. WantChangedNames also leaves out the values.
const (
	WantChanges      = 5
	WantChangedNames = 6
)

// WantUncut, as such an op's TTL, asks the coordinator to wait a moment for a page that no locked key cuts short. The answer does not depend on it.
const WantUncut Time = 1

// WantUsage, as a listing's Amount, asks only for the bytes of the group's or the app's keys, in Number, and of the app's overhead, in Item.
const WantUsage = 7

// Check is a condition on a key, judged before any op runs.
type Check struct {
	Kind    CheckKind
	Name    Name
	Version uint64
}

// OpKind says what an Op does.
type OpKind uint8

// The kinds of op.
const (
	OpGet OpKind = iota + 1
	OpPut
	OpDelete
	OpAdd
	OpAppend
	OpRemove
	OpReplace
	OpTrim
	// OpList pages through the keys of Name.Group that follow Name.Key. Only a Query has it.
	OpList
	// OpScan pages through an app's keys in one arc, from position Item and after Name there.
	// Only a Query has it.
	OpScan
	// OpForget names, by Label, a vote to forget. Only a StepForget has it.
	OpForget
	// OpPin moves the pin with the id Item towards the PinPhase in Limit, in the arc that holds Name. A new
	// one holds writes back for at most Amount milliseconds. Its result has the pin's Stamp as its Version,
	// and the arc's depth as its Item. It needs a transaction of its own. With no phase it changes nothing, and
	// is refused unless the arc has room in the quota for Amount bytes of copies.
	OpPin
	// OpLend moves Amount parts of the app's quota from the arc of Name.Group to that of the group in Name.Key.
	// Its transaction has only it and its mirror. With no Amount it stands alone, and asks how much room is left.
	// With an Item in the first op, it may draw on the lender's margin.
	OpLend
	// OpWithdraw makes the position of Name refuse every attempt at its transaction's ID, up to its Deadline. It stands alone.
	OpWithdraw
	// OpExpire gives a key that exists an expiry, and OpPersist takes that away.
	OpExpire
	OpPersist
	// OpInsert adds an entry to a collection.
	OpInsert
	// OpReserve takes the ReserveStep in Limit for the run in Item, in the arc that holds Name. Its Label may have Levels, for an arc
	// of the depth in Amount. It stands alone. Its result has the run that it found in Version, the level in Number and the arc's depth
	// in Item. More says that an ask is pending.
	OpReserve
)

// AwaitsNone, as a get's Awaits, waits for no insert, and asks which is the newest that is pending.
const AwaitsNone = 1

// RestoredDate, as the Awaits of a write with an Until, says that the date is from a backup. Rules before 7 take every date so.
const RestoredDate = 1

// KeepTTL, as a put's TTL, leaves the key's expiry as it is.
const KeepTTL Time = -1

// Apart says how an op's value is hashed.
type Apart uint8

// The ways. With neither, a value is hashed as it stands.
const (
	// HashedApart marks a value whose Stub is hashed in its place.
	HashedApart Apart = iota + 1
	// Withheld marks an op that has only that stub.
	Withheld
)

// Op is one step of a transaction, or one read of a query.
type Op opFields

type opFields struct {
	Kind OpKind
	Name Name
	// Label is the key's sealed name, stored by each write (before rules 5, only by the first). In a query it may name a pin.
	Label Blob
	// Value is the sealed value of a put, append, insert or replace.
	Value Blob
	// Amount is what an add adds. Beside a Value it is a keyed fingerprint of the plain text, which
	// tells a resend that was sealed afresh from another request with the same id.
	Amount   int64
	Min, Max *int64
	// Item is the list item to remove or replace, the last to trim, the one that a page follows, or the one that a tail precedes.
	Item uint64
	// Limit bounds a page; 0 is the default.
	Limit uint32
	// TTL is how long the key is to live, or else Until is when it is to expire. An add, append or insert heeds them only if it creates the key.
	TTL, Until Time
	// Newest is how many of the newest items a get returns, or an append or trim keeps.
	Newest uint64
	// Awaits, in a get that stands alone, is the Pending of an earlier one. It passes the inserts that were voted on since.
	Awaits uint64
	Apart  Apart
}

const opFieldCount = 14

// MarshalMsg leaves out an empty TTL, Until, Newest, Awaits and Apart, which rules before 6 never set.
func (o *Op) MarshalMsg(buf []byte) ([]byte, error) {
	all, err := (*opFields)(o).MarshalMsg(buf)
	return trimOptional(all, len(buf), o.TTL == 0, o.Until == 0, o.Newest == 0, o.Awaits == 0, o.Apart == 0), err
}

// UnmarshalMsg reads either form.
func (o *Op) UnmarshalMsg(data []byte) ([]byte, error) {
	if err := checkFields(data, opFieldCount-5, opFieldCount); err != nil {
		return data, err
	}
	o.TTL, o.Until, o.Newest, o.Awaits, o.Apart = 0, 0, 0, 0, 0
	return (*opFields)(o).UnmarshalMsg(data)
}

// Msgsize counts nothing for what is left out, since the results of stored blocks depend on it.
func (o *Op) Msgsize() int {
	if o.Apart != 0 {
		return (*opFields)(o).Msgsize()
	}
	return (*opFields)(o).Msgsize() - o.Apart.Msgsize() - countOmitted(o.TTL == 0, o.Until == 0, o.Newest == 0, o.Awaits == 0)*Time(0).Msgsize()
}

// Txn is one attempt at a transaction.
type Txn txnFields

type txnFields struct {
	App     ID
	ID      ID
	Attempt uint32
	// Born is when the request was first made: its age, which settles conflicts. It may have LastingID added.
	Born Time
	// Deadline is the last block time at which the attempt may begin.
	Deadline Time
	Checks   []Check
	Ops      []Op
	// Acting is nil unless the app has members.
	Acting *Acting
	// Hashlocks, if there are any, let the signer decide the attempt by a Word. The first takes it back, and the rest are for its positions.
	Hashlocks []ID
}

const txnFieldCount = 9

// LastingID, in Born, has arcs refuse the request's id for good once they forget its outcome. It is no field of its
// own because an arc of rules 6 must be able to read, and so to end, any attempt that another arc has an intent for.
const LastingID Time = 1 << 59

// Birth is Born without LastingID.
func (t *Txn) Birth() Time { return t.Born &^ LastingID }

// MarshalMsg leaves out a nil Acting and Hashlocks, which earlier rules never set.
func (t *Txn) MarshalMsg(buf []byte) ([]byte, error) {
	all, err := (*txnFields)(t).MarshalMsg(buf)
	return trimOptional(all, len(buf), t.Acting == nil, len(t.Hashlocks) == 0), err
}

// UnmarshalMsg reads either form.
func (t *Txn) UnmarshalMsg(data []byte) ([]byte, error) {
	if err := checkFields(data, txnFieldCount-2, txnFieldCount); err != nil {
		return data, err
	}
	t.Acting, t.Hashlocks = nil, nil
	return (*txnFields)(t).UnmarshalMsg(data)
}

// Msgsize counts nothing for what is left out, since the results of stored blocks depend on it.
func (t *Txn) Msgsize() int {
	if len(t.Hashlocks) > 0 {
		return (*txnFields)(t).Msgsize()
	}
	return (*txnFields)(t).Msgsize() - msgp.ArrayHeaderSize - countOmitted(t.Acting == nil)
}

// Hash is the body hash, which names the attempt everywhere.
func (t *Txn) Hash() Hash { return Sum(txnLabel, t.Withholding()) }

// Signed is transactions under one app signature. The signature covers Bodies, so that any
// subset of a batch can travel, or be kept as an intent, without the rest.
type Signed signedFields

type signedFields struct {
	Grant     Grant
	Bodies    Hashes
	Signature Signature
	Txns      []Txn
	// Words need no signature, so any step may have them.
	Words []Word
}

const signedFieldCount = 5

// MarshalMsg leaves out empty Words, which rules before 8 never set.
func (s *Signed) MarshalMsg(buf []byte) ([]byte, error) {
	all, err := (*signedFields)(s).MarshalMsg(buf)
	return trimOptional(all, len(buf), len(s.Words) == 0), err
}

// UnmarshalMsg reads either form.
func (s *Signed) UnmarshalMsg(data []byte) ([]byte, error) {
	if err := checkFields(data, signedFieldCount-1, signedFieldCount); err != nil {
		return data, err
	}
	s.Words = nil
	return (*signedFields)(s).UnmarshalMsg(data)
}

// Msgsize counts nothing for what is left out, since the results of stored blocks depend on it.
func (s *Signed) Msgsize() int {
	return (*signedFields)(s).Msgsize() - countOmitted(len(s.Words) == 0)*msgp.ArrayHeaderSize
}

// Word is what a signer has decided of an attempt: the secrets of some of its Hashlocks.
type Word struct {
	Body    Hash
	Secrets []ID
}

// Hashes is a list of hashes that can be signed.
type Hashes []Hash

// Step says what an Entry asks an arc to do with its transactions.
type Step uint8

// The steps.
const (
	// StepVote runs a transaction, or votes on this arc's part of it.
	StepVote Step = iota + 1
	// StepResolve applies or drops an intent, by the evidence.
	StepResolve
	// StepProbe asks for a vote without causing one. Like every step but StepVote, it is unsigned.
	StepProbe
	// StepHorizon asks for the latest deadline up to which the arc has resolved every attempt.
	StepHorizon
	// StepForget drops expired votes whose other arcs' horizons, in the evidence, have passed them.
	StepForget
	// StepCensus counts one more slice of the arc, as a split needs.
	StepCensus
	// StepClock has the coordinator's clock in Born. Only it adds one, at the start of a block.
	StepClock
)

// Entry is one element of a block.
type Entry struct {
	Step   Step
	Signed Signed
	// Evidence is other arcs' certified results, each made Bare.
	Evidence []Receipt
}

// ShowsVotes reports whether an entry says how other arcs have voted, by evidence or by its signer's word. Their keys may be locked meanwhile.
func (e *Entry) ShowsVotes() bool { return len(e.Evidence) > 0 || len(e.Signed.Words) > 0 }
