package revival

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func cueDigest(t *identity.Trust, cue wire.Cue) wire.Hash {
	cue.Signature = wire.Signature{}
	return t.Digest("cue", &cue)
}

// Heeds reports whether a cue is a present steward's, and later than the last, which may be nil.
func Heeds(t *identity.Trust, cue, last *wire.Cue) bool {
	return (last == nil || cue.Time > last.Time) &&
		slices.ContainsFunc(t.Charter().Council.Stewards, func(s wire.Steward) bool { return s.Root == cue.Root }) &&
		t.Verify(identity.Claim{Key: cue.Root, Digest: cueDigest(t, *cue), Signature: cue.Signature})
}
