package node

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// maxAppCards bounds the cards of one issuer that a peer remembers.
	maxAppCards = 4096
	// Checkpoints go to all but stewards at swapRate bytes a second, after a burst of swapBurst's worth.
	swapRate  = 1 << 20
	swapBurst = 16 * time.Second
	// askWitnessesEvery spaces a peer's questions about a checkpoint that it doubts.
	askWitnessesEvery = 30 * time.Second
)

var appCardsPrefix = []byte("na")

// stewardship is a peer's part in passing checkpoints on.
type stewardship struct {
	witnesses identity.Witnesses
	swapped   host.Bucket
	asked     host.Bucket
}

// onStewards takes the messages that carry what stewards have signed, or ask for it.
func (n *Node) onStewards(from host.Sender, m wire.Message) {
	switch m := m.(type) {
	case *wire.CardsAsk:
		n.onCardsAsk(from, m)
	case *wire.CheckpointSwap:
		n.takeCheckpoints(from, m.Chain)
		n.answerSwap(from, m)
	case *wire.Checkpoints:
		n.takeCheckpoints(from, m.Chain)
	}
}

func (n *Node) takeCheckpoints(from host.Sender, chain []wire.SignedCharter) {
	if !from.IsPeer() {
		_ = n.Trust.AdoptAll(chain) // one that the stewards did not sign changes nothing
		return
	}
	n.stewardship.witnesses.Hear(n.Trust, from.ID, chain, n.vouchedFor)
}

// vouchedFor wants the word of the arc that this peer lies in, and of each in which it votes. With any one
// arc's word, a captured arc could pass a former council's checkpoint from cohort to cohort round the ring.
// Now and then it asks the voters that it has not heard, since gossip meets few of them.
func (n *Node) vouchedFor(have map[wire.Key]bool) bool {
	home := n.newestAt(identity.Position(&n.Card))
	if home == nil || lineage.Retired(n.Trust, home.Cohort) {
		return false
	}
	cohorts := []*lineage.Proved{home}
	for _, h := range n.holdings {
		if h.cohort.ID != home.ID && h.cohort.Seat(n.self) >= 0 && !h.halted() {
			cohorts = append(cohorts, h.cohort)
		}
	}
	cohorts = slices.DeleteFunc(cohorts, func(c *lineage.Proved) bool { return identity.CountAmong(c.Voters, have) > c.Faults() })
	if len(cohorts) > 0 && n.stewardship.asked.Take(n.Host.Elapsed(), askWitnessesEvery, askWitnessesEvery) {
		for _, cohort := range cohorts {
			for _, voter := range cohort.Voters {
				if voter.ID != n.self && !have[voter.ID] {
					n.send(voter.ID, &wire.CheckpointSwap{Have: n.Trust.Digests()})
				}
			}
		}
	}
	return len(cohorts) == 0
}

// answerSwap waits for the disk, since a steward takes the answer to mean that a revocation holds.
func (n *Node) answerSwap(from host.Sender, m *wire.CheckpointSwap) {
	if m.Answer {
		return
	}
	answer := &wire.CheckpointSwap{Answer: true, Have: n.Trust.Digests(), Fingerprint: n.Trust.Fingerprint(), Chain: n.Trust.Lacking(m.Have)}
	if from.Grant.Card.IsVisit() {
		n.noticeCheckpoint()
		n.Disk.AfterSync(func() { n.Host.Send(from.Addr, answer) })
	} else if len(answer.Chain) == 0 || n.stewardship.swapped.Take(n.Host.Elapsed(), min(time.Duration(answer.Msgsize())*time.Second/swapRate, swapBurst), swapBurst) {
		n.Host.Send(from.Addr, answer)
	}
}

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
