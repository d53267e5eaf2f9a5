package wire

import (
	"cmp"
	"encoding/binary"
	"fmt"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:tuple Spent Issuer
//msgp:vartuple actingFields
//msgp:ignore Acting

// These records are for apps whose members do not trust each other.

// ShortID names a member of an app, or one of its passes. 0 is none.
type ShortID uint64

// ShortIDOf takes the first eight bytes.
func ShortIDOf(bytes []byte) ShortID { return ShortID(binary.BigEndian.Uint64(bytes)) }

// Append adds its eight bytes.
func (s ShortID) Append(buf []byte) []byte { return binary.BigEndian.AppendUint64(buf, uint64(s)) }

func (s ShortID) String() string { return fmt.Sprintf("%016x", uint64(s)) }

// MarshalText gives hexadecimal.
func (s ShortID) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText reads hexadecimal.
func (s *ShortID) UnmarshalText(text []byte) error {
	var bytes [8]byte
	err := unhex(bytes[:], text)
	*s = ShortIDOf(bytes[:])
	return err
}

// Acting says who makes a transaction or query in an app with members. It is in the hashed body, since
// resolutions are unsigned and most voters see no query's sender. The owner's is all zero.
type Acting actingFields

type actingFields struct {
	// Pass is the one that the owner issued.
	Member, Pass ShortID
	// Last, unless it is zero, is a group whose arc votes only when it is shown every other yes, and so locks nothing.
	Last ID
	// Own begins the key of a card that this pass has signed in turn, or is zero. A member chooses that key, so it needs more bytes.
	Own ID
}

// MarshalMsg leaves out a zero Own, which rules before 8 never set.
func (a *Acting) MarshalMsg(buf []byte) ([]byte, error) {
	all, err := (*actingFields)(a).MarshalMsg(buf)
	if a.Own == (ID{}) {
		const binaryHeader = 2
		all = trimOptional(all[:len(all)-binaryHeader-len(a.Own)+1], len(buf), true)
	}
	return all, err
}

// UnmarshalMsg reads either form.
func (a *Acting) UnmarshalMsg(data []byte) ([]byte, error) {
	a.Own = ID{}
	return parseOptional(data, (*actingFields)(a), 4)
}

// Msgsize counts nothing for a zero Own, since the results of stored blocks depend on it.
func (a *Acting) Msgsize() int {
	return (*actingFields)(a).Msgsize() - countOmitted(a.Own == ID{})*a.Own.Msgsize()
}

// Signer begins the key that signs.
func (a *Acting) Signer() ShortID { return cmp.Or(ShortIDOf(a.Own[:]), a.Pass) }

// Issuer is the pass that has signed a card in its app's place. Its own card has only its Key and the same Member.
type Issuer struct {
	Key       Key       `json:"key"`
	Signature Signature `json:"signature"`
}

// ByMember is false for the owner, and for nil.
func (a *Acting) ByMember() bool { return a != nil && a.Member != 0 }

// Acting is what a pass's requests must carry, or nil if the grant is no pass.
func (g *Grant) Acting() *Acting {
	if g.Device == nil || g.Device.Member == 0 {
		return nil
	}
	issued := g.Pass()
	acting := &Acting{Member: g.Device.Member, Pass: ShortIDOf(issued[:])}
	if g.Device.Issuer != nil {
		acting.Own = ID(g.Device.Key[:])
		acting.Own[len(acting.Own)-1] |= 1
	}
	return acting
}

// Spent is what one member has used of its budget in one group.
type Spent struct {
	// Stored counts its values, items and intents.
	Stored int64
	// Requests counts what was remembered for it in one Window of time, and in the one before.
	Window   int64
	Requests [2]int64
	// Borrowing is the parts of the quota that pending loans would bring to the group.
	Borrowing int64
	// Wanted is the deadline of the last payment into the account that the app's quota refused.
	Wanted Time
}
