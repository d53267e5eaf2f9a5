package wire

import (
	"math"

	"github.com/tinylib/msgp/msgp"
)

const wholeRingBit = 1 << 63

// NoQuota is the Quota of a grant whose app the council has freed from its card's.
const NoQuota = math.MaxUint64

// MarshalMsg implements msgp.Marshaler.
func (c *Card) MarshalMsg(buf []byte) ([]byte, error) {
	r := CardRecord{c.Role, c.Key, c.App, c.QuotaBytes, c.Serial, c.Issuer, c.Signature}
	if c.WholeRing {
		r.Quota |= wholeRingBit
	}
	return r.MarshalMsg(buf)
}

// UnmarshalMsg implements msgp.Unmarshaler.
func (c *Card) UnmarshalMsg(data []byte) ([]byte, error) {
	var r CardRecord
	rest, err := r.UnmarshalMsg(data)
	*c = Card{r.Role, r.Key, r.App, r.Quota &^ wholeRingBit, r.Quota&wholeRingBit != 0, r.Serial, r.Issuer, r.Signature}
	return rest, err
}

// Msgsize implements msgp.Sizer.
func (c *Card) Msgsize() int { return new(CardRecord).Msgsize() }

// MarshalMsg leaves out a zero Quota.
func (g *Grant) MarshalMsg(buf []byte) ([]byte, error) {
	return appendOptional(buf, (*GrantFields)(g), g.Quota == 0)
}

// UnmarshalMsg reads a Grant with or without Quota.
func (g *Grant) UnmarshalMsg(data []byte) ([]byte, error) {
	g.Quota = 0
	return parseOptional(data, (*GrantFields)(g), 3)
}

// Msgsize implements msgp.Sizer.
func (g *Grant) Msgsize() int {
	if g.Quota == 0 {
		return (*GrantFields)(g).Msgsize() - msgp.Uint64Size
	}
	return (*GrantFields)(g).Msgsize()
}

// Terms is the card with the quota that binds it. Its signature may not hold.
func (g *Grant) Terms() *Card {
	if g.Quota == 0 {
		return &g.Card
	}
	terms := g.Card
	terms.QuotaBytes, terms.WholeRing = g.Quota, true
	if g.Quota == NoQuota {
		terms.QuotaBytes, terms.WholeRing = 0, false
	}
	return &terms
}
