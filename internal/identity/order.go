package identity

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// HaltDigest is what stewards sign to halt an arc.
func (t *Trust) HaltDigest(halt *wire.Halt) wire.Hash { return t.Digest("halt", halt) }

// CheckHalt checks that enough of the present stewards signed an order.
func (t *Trust) CheckHalt(order *wire.SignedHalt) error {
	return t.checkEndorsed(&t.Charter().Council, t.HaltDigest(&order.Halt), order.Endorsements)
}

// IsSteward reports whether a root key is on the present council.
func (t *Trust) IsSteward(root wire.Key) bool {
	return slices.ContainsFunc(t.Charter().Council.Stewards, func(s wire.Steward) bool { return s.Root == root })
}
