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
type appCards map[wire.Key]*issuedCards

type issuedCards struct {
	// seen has those that are stored, and those that have been dropped since the peer started.
	seen   map[wire.Signature]bool
	stored int
	// full is set if a card found no room under the checkpoint with this serial.
	full   bool
	serial uint64
}

func appCardKey(card *wire.Card) []byte {
	id := identity.CardID(card)
	return slices.Concat(appCardsPrefix, card.Issuer[:], id[:])
}

func (cp *checkpoints) noteApp(card *wire.Card) {
	if card.IsVisit() {
		return
	}
	issued := cp.appCards[card.Issuer]
	if issued == nil {
		issued = &issuedCards{seen: map[wire.Signature]bool{}}
		for _, stored := range cp.appCardsOf(card.Issuer) {
			issued.seen[stored.Signature] = true
		}
		issued.stored, cp.appCards[card.Issuer] = len(issued.seen), issued
	}
	if issued.seen[card.Signature] || issued.full && issued.serial == cp.serial {
		return
	}
	if issued.stored >= maxAppCards && len(issued.seen) < 2*maxAppCards {
		issued.stored = cp.dropOldAppCards(card)
	}
	if issued.full, issued.serial = issued.stored >= maxAppCards, cp.serial; !issued.full {
		issued.seen[card.Signature], issued.stored = true, issued.stored+1
		cp.Disk.Write([]kv.Change{{Key: appCardKey(card), Value: wire.Bytes(card)}})
	}
}

// dropOldAppCards drops the revoked and replaced cards of a new card's issuer, and counts the rest. Devices
// may still use a replaced card, so it stays until its room is needed.
func (cp *checkpoints) dropOldAppCards(fresh *wire.Card) (left int) {
	cards, newest := cp.appCardsOf(fresh.Issuer), map[wire.ID]uint64{fresh.App: fresh.Serial}
	for _, card := range cards {
		if !cp.Trust.Revoked(card.Key) {
			newest[card.App] = max(newest[card.App], card.Serial)
		}
	}
	var dropped []kv.Change
	for _, card := range cards {
		if cp.Trust.Revoked(card.Key) || card.Serial < newest[card.App] {
			dropped = append(dropped, kv.Change{Key: appCardKey(&card)})
		}
	}
	cp.Disk.Write(dropped)
	return len(cards) - len(dropped)
}

func (a appCards) anyFull() bool {
	for _, issued := range a {
		if issued.full {
			return true
		}
	}
	return false
}

func (cp *checkpoints) appCardsOf(issuer wire.Key) []wire.Card {
	return kv.Records[wire.Card](cp.Disk, slices.Concat(appCardsPrefix, issuer[:]))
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
