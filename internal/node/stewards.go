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

// noticeCheckpoint saves and obeys whatever the last event added to the peer's trust.
func (n *Node) noticeCheckpoint() {
	if n.Trust.Charter() != n.charter {
		n.saveCheckpoints()
		n.obeyCheckpoint()
	}
}

// obeyCheckpoint stops a revoked peer from voting, and has a dismissed one hand its arcs over.
func (n *Node) obeyCheckpoint() {
	n.charter = n.Trust.Charter()
	if n.Trust.Withdrawn(&n.Card) {
		for _, h := range n.holdings {
			if h.replica != nil && !h.halted() {
				n.halt(h)
			}
		}
	} else if n.Trust.Dismissed(&n.Card) && !n.planner.Leaving() {
		n.Log.Warn("dismissed by the stewards, and handing every arc over")
		n.Leave()
	}
}

// appCards are those that have used this peer, by issuer. Should a steward's records be lost with
// her key, they are how the others know which apps she admitted.
type appCards map[wire.Key]map[wire.Signature]bool

func (n *Node) noteApp(card *wire.Card) {
	if card.IsVisit() {
		return
	}
	seen := n.appCards[card.Issuer]
	if seen == nil {
		seen = map[wire.Signature]bool{}
		for _, stored := range n.appCardsOf(card.Issuer) {
			seen[stored.Signature] = true
		}
		n.appCards[card.Issuer] = seen
	}
	if !seen[card.Signature] && len(seen) < maxAppCards {
		seen[card.Signature] = true
		id := identity.CardID(card)
		n.Disk.Write([]kv.Change{{Key: slices.Concat(appCardsPrefix, card.Issuer[:], id[:]), Value: wire.Bytes(card)}})
	}
}

func (n *Node) appCardsOf(issuer wire.Key) (cards []wire.Card) {
	n.Disk.Scan(kv.Prefixed(slices.Concat(appCardsPrefix, issuer[:])), func(_, value []byte) bool {
		var card wire.Card
		kv.MustParse(value, &card)
		cards = append(cards, card)
		return true
	})
	return cards
}

func (n *Node) onCardsAsk(from host.Sender, ask *wire.CardsAsk) {
	if !n.Trust.CheckCardsAsk(ask, from.ID) {
		return
	}
	cards := slices.DeleteFunc(n.overlay.Cards(), func(card wire.Card) bool {
		return !slices.Contains(ask.Issuers, card.Issuer) && n.holdingWhere(func(h *holding) bool { return h.cohort.Has(card.Key) }) == nil
	})
	for _, issuer := range ask.Issuers {
		cards = append(cards, n.appCardsOf(issuer)...)
	}
	n.Host.Send(from.Addr, &wire.Cards{Cards: cards})
}
