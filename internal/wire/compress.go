package wire

import (
	"errors"

	"github.com/klauspost/compress/s2"
)

// Messages repeat themselves: a cohort's hash, a grant or a key comes several times, and unsigned
// entries and unused fields are zeros. One pass of S2 sends each once, and the receiver needs no
// memory of earlier messages. Keys and values are sealed before they get here, so a message's
// length says nothing new about them.

const (
	// compressedBit is set in the version byte.
	compressedBit = 0x80
	// Shorter records repeat nothing, and longer ones are nearly all sealed values.
	leastCompressed = 128
	maxCompressed   = 128 << 10
	// maxExpansion bounds the work that a byte on the wire can cause.
	maxExpansion = 8
)

var errExpansion = errors.New("the compressed message would expand too far")

func mayExpand(from, to int) bool { return to <= min(maxCompressed, maxExpansion*from) }

// compress shortens an encoded message in place, if it can, and returns its length.
func compress(message []byte) int {
	record := message[2:]
	if len(record) < leastCompressed || len(record) > maxCompressed {
		return len(message)
	}
	s := scratches.Get().(*scratch)
	defer scratches.Put(s)
	s.buf = s2.Encode(s.buf[:cap(s.buf)], record)
	if len(s.buf) >= len(record) || !mayExpand(len(s.buf), len(record)) {
		return len(message)
	}
	message[0] |= compressedBit
	return 2 + copy(record, s.buf)
}

func expand(compressed []byte) ([]byte, error) {
	size, err := s2.DecodedLen(compressed)
	if err != nil {
		return nil, err
	}
	if !mayExpand(len(compressed), size) {
		return nil, errExpansion
	}
	return s2.Decode(nil, compressed)
}
