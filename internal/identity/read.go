package identity

import "github.com/lanternfield/ringcohort/internal/wire"

// ReadClaim is the signature that lets an entry ask a read in a client's name.
func ReadClaim(t *Trust, client wire.Key, m *wire.SignedRead) Claim {
	return Claim{Key: client, Digest: t.Digest("read by an entry", &m.Read), Signature: m.Signature}
}
