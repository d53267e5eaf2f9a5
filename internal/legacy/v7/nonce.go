package v7

import (
	"encoding/binary"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// A sealed blob begins with its secret's generation and a nonce of 24 bytes. Two rekeys of one file share a
// generation, so a rekeyed client says more in a note, which takes the nonce's last 8 bytes. Every release opens
// such a blob, stores it, and leaves it out of a request's shape. A note depends on no name and no value.

// Note is 40 bits, or 0 for none. A value's names the secret that keys its fingerprint, unless that is the
// blinding secret. A label's is a LossNote.
type Note uint64

const (
	noteStart, noteEnd = 17, 25
	noteBits           = 40
	// noteFlag fills the other bits. A random nonce has it once in 16 million, and then at worst moves
	// a name to a later secret, or leaves the outcome of a reused id open.
	noteFlag = 0xc5a7e1
)

// NoteOf reads a blob's note.
func NoteOf(sealed wire.Blob) Note {
	if len(sealed) < noteEnd {
		return 0
	}
	word := binary.BigEndian.Uint64(sealed[noteStart:noteEnd])
	if word>>noteBits != noteFlag {
		return 0
	}
	return Note(word % (1 << noteBits))
}

// renewsLabel reports whether a write replaces a key's label, whose secret may have been lost or leaked. A true one keeps
// its length, and so its charge. Only a put, or a writer that may lack the stored name's secret, moves the name to a
// later one: the loss of that would hide a counter, or older items, that do not need it.
func renewsLabel(op *wire.Op, stored wire.Blob) bool {
	return len(stored) > 0 && len(op.Label) == len(stored) &&
		(op.Kind == wire.OpPut || op.Label[0] <= stored[0] || mayLack(NoteOf(op.Label), stored))
}

// mayLack reports whether a file with a LossNote may be unable to open a label. Every file has the first secret.
func mayLack(loss Note, label wire.Blob) bool {
	theirs, generation := NoteOf(label), label[0]
	return loss != 0 && loss != theirs && generation > 1 && (theirs != 0 || generation >= uint8(loss>>32))
}
