package txn

import (
	"bytes"
	"encoding/binary"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// An app with members keeps their rights and money in records. Those are ordinary keys under names that blinding never
// gives, so they are locked, counted, split, pinned and exported as any key is. Only who may touch them differs.

// RecordKind is the byte of a record's name that says what it holds.
type RecordKind byte

// The kinds.
const (
	// RecordGrant is a value: one member's Rights in the group.
	RecordGrant RecordKind = 'g'
	// RecordSecrets is a value: the group's Secrets.
	RecordSecrets RecordKind = 's'
	// RecordFunds is a counter: what an account can still pay. Its balance is that, less its RecordLimit.
	RecordFunds RecordKind = 'f'
	// RecordLimit is a counter: the account's credit limit.
	RecordLimit RecordKind = 'l'
	// RecordHistory is a collection of the account's Payments.
	RecordHistory RecordKind = 'h'
	// RecordMember is a value that only the owner reads.
	RecordMember RecordKind = 'm'
	// RecordPasses is a value: the Passes that may use one member's grant.
	RecordPasses RecordKind = 'p'
)

// recordMark begins a record's name, which so sorts after the group's other keys.
const recordMark = "\xff\xff\xff\xff\xff\xff\xff"

// RecordName names a record of a group. Only grants, passes and members have an id.
func RecordName(group wire.ID, kind RecordKind, id wire.ShortID) wire.Name {
	return wire.Name{Group: group, Key: wire.ID(id.Append(append([]byte(recordMark), byte(kind))))}
}

// IsRecord reports whether a name is a record's.
func IsRecord(name wire.Name) bool { return hasRecordMark(name.Key) }

func hasRecordMark(id wire.ID) bool { return string(id[:len(recordMark)]) == recordMark }

// RecordOf undoes RecordName. The kind is 0 for any other name.
func RecordOf(name wire.Name) (RecordKind, wire.ShortID) {
	if !IsRecord(name) {
		return 0, 0
	}
	return RecordKind(name.Key[len(recordMark)]), wire.ShortIDOf(name.Key[8:])
}

func isRecordOf(kind RecordKind, name wire.Name) bool {
	is, _ := RecordOf(name)
	return is == kind
}

// AccountGroup is the group of a member's account. The owner draws members' ids, so none can choose its arc.
func AccountGroup(currency, member wire.ShortID) wire.ID {
	return wire.ID(member.Append(currency.Append(nil)))
}

// AccountOf undoes AccountGroup.
func AccountOf(group wire.ID) (currency, member wire.ShortID) {
	return wire.ShortIDOf(group[:]), wire.ShortIDOf(group[8:])
}

// Generation numbers a group's secrets, in 40 bits.
type Generation uint64

// Byline begins all that is sealed under a group's secret, in the clear, so that voters can check it. Its first
// byte is 0, which that of no other app's blobs is.
type Byline struct {
	Generation Generation
	// Author is 0 for the owner.
	Author wire.ShortID
}

// BylineBytes is the length of one.
const BylineBytes = 14

// Append adds its encoding.
func (b Byline) Append(buf []byte) []byte {
	return b.Author.Append(binary.BigEndian.AppendUint32(append(buf, 0, byte(b.Generation>>32)), uint32(b.Generation)))
}

// BylineOf is zero for a blob that has none.
func BylineOf(blob []byte) Byline {
	if len(blob) < BylineBytes || blob[0] != 0 {
		return Byline{}
	}
	return Byline{Generation(binary.BigEndian.Uint64(blob) >> 16), wire.ShortIDOf(blob[6:])}
}

// Right is what a grant allows.
type Right uint8

// The rights.
const (
	RightRead Right = iota + 1
	RightPost
	RightWrite
	// RightAccount reads an account, and pays from it.
	RightAccount
	// RightTake only gets the grant itself, and deletes it in the same transaction. An invitation is such a grant.
	RightTake
	// RightOfficer, in the Roster, looks up members' groups and suspends their passes. Other members have RightRead there.
	RightOfficer
	// RightBuy, in a till, makes values and draws on counters at its price.
	RightBuy
)

func (r Right) reads() bool {
	return r >= RightRead && r <= RightAccount || r == RightOfficer || r == RightBuy
}

// shows is reads, for one name.
func (r Right) shows(name wire.Name) bool {
	return r == RightAccount || r.reads() && !isOfAccount(name)
}

// Rights is a grant's value. Its length is fixed by that of Sealed, so an app with no room can still change secrets.
type Rights struct {
	// Generation is the newest that Sealed opens.
	Generation Generation
	Right      Right
	// Pass is the one that the owner issued. The member's Passes may say that others use it instead.
	Pass   wire.ShortID
	Budget int64
	// Sealed has the group's secrets, or in the Roster, the ids of the member's groups.
	Sealed []byte
}

// Encode gives the stored value.
func (r *Rights) Encode() []byte {
	value := r.Pass.Append(append(Byline{Generation: r.Generation}.Append(nil), byte(r.Right)))
	return append(binary.BigEndian.AppendUint64(value, uint64(r.Budget)), r.Sealed...)
}

// ParseRights gives no right for a value that is absent or malformed.
func ParseRights(value []byte) Rights {
	if len(value) < BylineBytes+17 {
		return Rights{}
	}
	rest := value[BylineBytes:]
	return Rights{BylineOf(value).Generation, Right(rest[0]), wire.ShortIDOf(rest[1:]), int64(min(binary.BigEndian.Uint64(rest[9:]), MaxAmount)), rest[17:]}
}

// Secrets says which of a group's secrets must seal. While they are being changed, grants must already open the Next.
type Secrets struct {
	Present, Next Generation
	// NoteKey is an account's public key at Present. Any pass may read a record that has one.
	NoteKey []byte
}

// Encode gives the stored value.
func (s *Secrets) Encode() []byte {
	return append(Byline{Generation: s.Next}.Append(Byline{Generation: s.Present}.Append(nil)), s.NoteKey...)
}

// ParseSecrets gives zero for a value that is absent or malformed.
func ParseSecrets(value []byte) Secrets {
	if len(value) < 2*BylineBytes {
		return Secrets{}
	}
	return Secrets{BylineOf(value).Generation, BylineOf(value[BylineBytes:]).Generation, bytes.Clone(value[2*BylineBytes:])}
}

// MaxAmount is the largest payment, credit limit or budget.
const MaxAmount = escrowLimit - 1
