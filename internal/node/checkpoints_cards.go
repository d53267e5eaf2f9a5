package node

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// maxAppCards bounds the cards of one issuer that a peer remembers.
const maxAppCards = 4096

var appCardsPrefix = []byte("na")

// appCards are those that have used this peer, by issuer. Should a steward's records be lost with
// her key, they are how the others know which apps she admitted.
type appCards map[wire.Key]map[wire.Signature]bool

func (cp *checkpoints) noteApp(card *wire.Card) {
	if card.IsVisit() {
		return
	}
	seen := cp.appCards[card.Issuer]
	if seen == nil {
		seen = map[wire.Signature]bool{}
		for _, stored := range cp.appCardsOf(card.Issuer) {
			seen[stored.Signature] = true
		}
		cp.appCards[card.Issuer] = seen
	}
	if !seen[card.Signature] && len(seen) < maxAppCards {
		seen[card.Signature] = true
		id := identity.CardID(card)
		cp.Disk.Write([]kv.Change{{Key: slices.Concat(appCardsPrefix, card.Issuer[:], id[:]), Value: wire.Bytes(card)}})
	}
}

func (cp *checkpoints) appCardsOf(issuer wire.Key) (cards []wire.Card) {
	cp.Disk.Scan(kv.Prefixed(slices.Concat(appCardsPrefix, issuer[:])), func(_, value []byte) bool {
		var card wire.Card
		kv.MustParse(value, &card)
		cards = append(cards, card)
		return true
	})
	return cards
}

func (cp *checkpoints) onCardsAsk(from host.Sender, ask *wire.CardsAsk) {
	if !cp.Trust.CheckCardsAsk(ask, from.ID) {
		return
	}
	cards := slices.DeleteFunc(cp.overlay.Cards(), func(card wire.Card) bool {
		return !slices.Contains(ask.Issuers, card.Issuer) && cp.arcs.holdingWhere(func(h *holding) bool { return h.cohort.Has(card.Key) }) == nil
	})
	for _, issuer := range ask.Issuers {
		cards = append(cards, cp.appCardsOf(issuer)...)
	}
	cp.Host.Send(from.Addr, &wire.Cards{Cards: cards})
}
