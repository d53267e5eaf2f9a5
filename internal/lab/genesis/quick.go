package genesis

import (
	"crypto/sha512"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// quickSigner makes true Ed25519 signatures in a twentieth of the time, by using one nonce for all of them. That gives its
// key away, so it is only for the peers of a made-up past, whose keys anyone with the seed has. Checking one costs what it always does.
type quickSigner struct {
	key, commitment wire.Key
	secret, nonce   *scalar.Scalar
}

func (r *Ring) pastSigner(seed identity.Seed) identity.Signer {
	if r.Scheme != identity.Ed25519 {
		return r.Scheme.Signer(seed)
	}
	s := &quickSigner{}
	s.key, s.secret = keyPair(seed)
	s.commitment, s.nonce = keyPair(sha512.Sum512_256(seed[:]))
	return s
}

// keyPair follows section 5.1.5 of RFC 8032.
func keyPair(seed identity.Seed) (wire.Key, *scalar.Scalar) {
	sum := sha512.Sum512(seed[:])
	sum[0], sum[31] = sum[0]&248, sum[31]&127|64
	secret, _ := scalar.NewFromBytesModOrder(sum[:32]) // fails only for another length
	return identity.Ed25519.Signer(seed).Key(), secret
}

func (s *quickSigner) Key() wire.Key { return s.key }

func (s *quickSigner) Sign(digest wire.Hash) (signature wire.Signature) {
	sum := sha512.Sum512(slices.Concat(s.commitment[:], s.key[:], digest[:]))
	proof, _ := scalar.NewFromBytesModOrderWide(sum[:]) // likewise
	_ = proof.Add(proof.Mul(proof, s.secret), s.nonce).ToBytes(signature[copy(signature[:], s.commitment[:]):])
	return signature
}
