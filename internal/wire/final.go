package wire

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:limit arrays:256
//msgp:ignore Final
//msgp:vartuple finalFields

// Final is a member's word that it has halted, and that it knows of no certificate above its tip.
type Final finalFields

type finalFields struct {
	Member Key
	// Blank means that the member may have lost votes with its disk, or cannot prove its tip, so that its word bounds nothing.
	Blank bool
	// High certifies or commits the tip. It is absent if the tip is the epoch's start, or has no proof.
	High      *Cert
	Tip       Tip
	Signature Signature
	// NowPublic means that the member accepts connections, though the cohort says that it does not.
	NowPublic bool `json:",omitempty"`
}

const finalFieldCount = 6

// MarshalMsg leaves out a false NowPublic, so that what was signed before there was one still verifies.
func (f *Final) MarshalMsg(buf []byte) ([]byte, error) {
	return appendOptional(buf, (*finalFields)(f), !f.NowPublic)
}

// UnmarshalMsg reads a statement with or without NowPublic.
func (f *Final) UnmarshalMsg(data []byte) ([]byte, error) {
	f.NowPublic = false
	return parseOptional(data, (*finalFields)(f), finalFieldCount)
}

// Msgsize bounds the encoded size.
func (f *Final) Msgsize() int { return (*finalFields)(f).Msgsize() }
