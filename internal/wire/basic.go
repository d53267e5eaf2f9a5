package wire

import (
	"encoding/hex"
	"fmt"
	"time"

	"github.com/tinylib/msgp/msgp"

	"github.com/lanternfield/ringcohort/internal/ring"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:ignore Blob Arc Hash Key Signature ID

// Hash is a SHA-256 digest.
type Hash [32]byte

// Key is an Ed25519 public key. A peer's key is its id.
type Key [32]byte

// Signature is an Ed25519 signature.
type Signature [64]byte

// ID is a 128-bit name: an app's id, a request id, a nonce or a blinded name.
type ID [16]byte

// Time is milliseconds since 1970.
type Time int64

// TimeOf rounds a clock reading down.
func TimeOf(t time.Time) Time { return Time(t.UnixMilli()) }

// Add is the time d later.
func (t Time) Add(d time.Duration) Time { return t + Time(d.Milliseconds()) }

func (h Hash) String() string { return hex.EncodeToString(h[:]) }
func (k Key) String() string  { return hex.EncodeToString(k[:]) }
func (i ID) String() string   { return hex.EncodeToString(i[:]) }

// MarshalText gives hexadecimal.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// MarshalText gives hexadecimal.
func (k Key) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// MarshalText gives hexadecimal.
func (i ID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, i[:]), nil }

// MarshalText gives hexadecimal.
func (s Signature) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText reads hexadecimal.
func (h *Hash) UnmarshalText(text []byte) error { return unhex(h[:], text) }

// UnmarshalText reads hexadecimal.
func (k *Key) UnmarshalText(text []byte) error { return unhex(k[:], text) }

// UnmarshalText reads hexadecimal.
func (i *ID) UnmarshalText(text []byte) error { return unhex(i[:], text) }

// UnmarshalText reads hexadecimal.
func (s *Signature) UnmarshalText(text []byte) error { return unhex(s[:], text) }

func unhex(into, text []byte) error {
	if len(text) != 2*len(into) {
		return fmt.Errorf("want %d hexadecimal digits, got %d", 2*len(into), len(text))
	}
	_, err := hex.Decode(into, text)
	return err
}

// Blob is bytes that decode without being copied, and are bounded by their message alone.
type Blob []byte

// MarshalMsg implements msgp.Marshaler.
func (b Blob) MarshalMsg(buf []byte) ([]byte, error) { return msgp.AppendBytes(buf, b), nil }

// UnmarshalMsg implements msgp.Unmarshaler.
func (b *Blob) UnmarshalMsg(data []byte) ([]byte, error) {
	view, rest, err := msgp.ReadBytesZC(data)
	*b = view[:len(view):len(view)]
	return rest, err
}

// Msgsize implements msgp.Sizer.
func (b Blob) Msgsize() int { return msgp.BytesPrefixSize + len(b) }

// Arc is a ring.Arc that is well formed whenever it decodes.
type Arc struct{ ring.Arc }

// MarshalMsg implements msgp.Marshaler.
func (a Arc) MarshalMsg(buf []byte) ([]byte, error) {
	return msgp.AppendUint64(buf, uint64(a.Start)|uint64(a.Depth)), nil
}

// UnmarshalMsg implements msgp.Unmarshaler. The depth travels in the start's unused low byte.
func (a *Arc) UnmarshalMsg(data []byte) ([]byte, error) {
	packed, rest, err := msgp.ReadUint64Bytes(data)
	a.Arc = ring.Arc{Start: ring.Position(packed &^ 0xff), Depth: uint8(packed)}
	if err == nil && !a.Valid() {
		return rest, fmt.Errorf("malformed arc %#x", packed)
	}
	return rest, err
}

// Msgsize implements msgp.Sizer.
func (Arc) Msgsize() int { return msgp.Uint64Size }

// These are encoded as any bytes are. They are most of the fields of most records, so they are written to be inlined.

const shortBytes = 0xc4

func appendFixed(buf, fixed []byte) ([]byte, error) {
	return append(append(buf, shortBytes, byte(len(fixed))), fixed...), nil
}

// fixedSize is far too much, but the results of stored blocks depend on it.
func fixedSize(bytes int) int { return msgp.ArrayHeaderSize + bytes*msgp.ByteSize }

// MarshalMsg, UnmarshalMsg and Msgsize implement Record.
func (h *Hash) MarshalMsg(buf []byte) ([]byte, error)      { return appendFixed(buf, h[:]) }
func (k *Key) MarshalMsg(buf []byte) ([]byte, error)       { return appendFixed(buf, k[:]) }
func (s *Signature) MarshalMsg(buf []byte) ([]byte, error) { return appendFixed(buf, s[:]) }
func (i *ID) MarshalMsg(buf []byte) ([]byte, error)        { return appendFixed(buf, i[:]) }

func (h *Hash) UnmarshalMsg(data []byte) ([]byte, error)      { return msgp.ReadExactBytes(data, h[:]) }
func (k *Key) UnmarshalMsg(data []byte) ([]byte, error)       { return msgp.ReadExactBytes(data, k[:]) }
func (s *Signature) UnmarshalMsg(data []byte) ([]byte, error) { return msgp.ReadExactBytes(data, s[:]) }
func (i *ID) UnmarshalMsg(data []byte) ([]byte, error)        { return msgp.ReadExactBytes(data, i[:]) }

func (h *Hash) Msgsize() int      { return fixedSize(len(h)) }
func (k *Key) Msgsize() int       { return fixedSize(len(k)) }
func (s *Signature) Msgsize() int { return fixedSize(len(s)) }
func (i *ID) Msgsize() int        { return fixedSize(len(i)) }
