package sim

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Scheme stands in for Ed25519. A signature is two sums of the digest and the key, so a wrong key or
// digest fails, and anyone could forge one: simulated liars must sign only through a Signer.
var Scheme identity.Scheme = standIn{}

type standIn struct{}

func (standIn) Signer(seed identity.Seed) identity.Signer { return signer(sha256.Sum256(seed[:])) }

func (standIn) Verify(claims ...identity.Claim) bool {
	for i := range claims {
		if claim := &claims[i]; claim.Signature != signer(claim.Key).Sign(claim.Digest) {
			return false
		}
	}
	return true
}

type signer wire.Key

func (s signer) Key() wire.Key { return wire.Key(s) }

// Sign repeats no bytes of the key or the digest, so that signatures compress no better than real ones.
func (s signer) Sign(digest wire.Hash) (signature wire.Signature) {
	for i := 0; i < len(digest); i += 8 {
		d, k := binary.LittleEndian.Uint64(digest[i:]), binary.LittleEndian.Uint64(s[i:])
		binary.LittleEndian.PutUint64(signature[i:], d+k)
		binary.LittleEndian.PutUint64(signature[len(digest)+i:], d+2*k)
	}
	return signature
}

// NewSeed draws a private key from the world's seed.
func (w *World) NewSeed() (seed identity.Seed) {
	for i := 0; i < len(seed); i += 8 {
		binary.LittleEndian.PutUint64(seed[i:], w.rand.Uint64())
	}
	return seed
}
