package local

import (
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"unsafe"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/lanternfield/ringcohort/internal/client"
)

var errDamaged = errors.New("it is damaged, or was sealed by a newer file of this app: erase it to begin again, which drops any queued writes")

// storeFailure has none of the client's codes, since it says nothing of the ring.
func storeFailure(err error) error {
	if _, coded := errors.AsType[*client.Error](err); err == nil || coded {
		return err
	}
	return diskError{err}
}

type diskError struct{ error }

func (e diskError) Error() string { return "cannot use the local copy: " + e.error.Error() }
func (e diskError) Unwrap() error { return e.error }

// sealer has a cipher for each key that may have sealed a copy, newest first.
type sealer []cipher.AEAD

func newSealer(keys [][]byte) (s sealer) {
	for _, key := range keys {
		aead, _ := chacha20poly1305.NewX(key) // fails only for a wrong size of key
		s = append(s, aead)
	}
	return s
}

// seal binds bytes to the number of their record, or for a chunk, to 0.
func (s sealer) seal(into []byte, number uint64, plain []byte) []byte {
	var nonce [chacha20poly1305.NonceSizeX]byte
	_, _ = rand.Read(nonce[:]) // it never fails
	return s[0].Seal(append(into, nonce[:]...), nonce[:], plain, binary.BigEndian.AppendUint64(nil, number))
}

func (s sealer) open(number uint64, sealed []byte) (string, error) {
	if text := chacha20poly1305.NonceSizeX; len(sealed) > text {
		for _, aead := range s {
			if plain, err := aead.Open(nil, sealed[:text], sealed[text:], binary.BigEndian.AppendUint64(nil, number)); err == nil {
				return unsafe.String(unsafe.SliceData(plain), len(plain)), nil // nothing else has the bytes
			}
		}
	}
	return "", errDamaged
}
