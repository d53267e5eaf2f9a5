package wire

const wholeRingBit = 1 << 63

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
