package identity

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// HaltDigest is what stewards sign to halt an arc.
func (t *Trust) HaltDigest(halt *wire.Halt) wire.Hash { return t.Digest("halt", halt) }

// CheckHalt checks that enough of the present stewards signed an order.
func (t *Trust) CheckHalt(order *wire.SignedHalt) error {
	return t.checkEndorsed(t.Council(), t.HaltDigest(&order.Halt), order.Endorsements)
}

// IsSteward reports whether a root key is on the present council.
func (t *Trust) IsSteward(root wire.Key) bool {
	return slices.ContainsFunc(t.Council().Stewards, func(s wire.Steward) bool { return s.Root == root })
}

// AskForCards signs a steward's question, for use by the holder of one key.
func (t *Trust) AskForCards(root Signer, asker wire.Key, issuers []wire.Key) *wire.CardsAsk {
	return &wire.CardsAsk{Issuers: issuers, Root: root.Key(), Signature: root.Sign(t.cardsAskDigest(issuers, asker))}
}

// CheckCardsAsk reports whether a present steward signed a question for its asker.
func (t *Trust) CheckCardsAsk(ask *wire.CardsAsk, asker wire.Key) bool {
	return t.IsSteward(ask.Root) && t.Verify(Claim{ask.Root, t.cardsAskDigest(ask.Issuers, asker), ask.Signature})
}

func (t *Trust) cardsAskDigest(issuers []wire.Key, asker wire.Key) wire.Hash {
	return t.Digest("cards", &wire.CardsAsk{Issuers: issuers, Root: asker})
}
