package blocklog

import (
	"slices"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// An app's card is the same in every entry that it signs, so a proposal only names those that its
// term has carried before. A name is the start of the stewards' signature, which no app can choose.

const (
	// A holder remembers more cards than a coordinator counts on.
	namedCards      = 256
	rememberedCards = 2 * namedCards
)

func nameOf(card *wire.Card) (name wire.Card) {
	copy(name.Signature[:16], card.Signature[:])
	return name
}

type cards = simplelru.LRU[wire.Card, wire.Card]

func newCards(size int) *cards {
	known, _ := simplelru.NewLRU[wire.Card, wire.Card](size, nil) // fails only for a size below 1
	return known
}

func (l *Log) rememberCards(b *wire.Block) {
	for i := range b.Entries {
		if entry := &b.Entries[i]; entry.Step == wire.StepVote {
			l.cards.Add(nameOf(&entry.Signed.Grant.Card), entry.Signed.Grant.Card)
		}
	}
}

// WithCards puts back the cards that some entries only name, if kept blocks have had them all.
func (l *Log) WithCards(entries []wire.Entry) (whole []wire.Entry, ok bool) {
	whole = slices.Clone(entries)
	for i := range whole {
		if card := &whole[i].Signed.Grant.Card; whole[i].Step == wire.StepVote && *card == nameOf(card) {
			*card, ok = l.cards.Get(*card)
			if !ok {
				return nil, false
			}
		}
	}
	return whole, true
}

// Namer is the cards that a coordinator has sent in its term.
type Namer struct{ sent *cards }

// NewNamer has sent none.
func NewNamer() Namer { return Namer{newCards(namedCards)} }

// NameCards gives the entries as they are proposed. Blocks must come to it in order.
func (n Namer) NameCards(entries []wire.Entry) []wire.Entry {
	named := slices.Clone(entries)
	for i := range named {
		card := &named[i].Signed.Grant.Card
		if sent, _ := n.sent.Get(nameOf(card)); named[i].Step == wire.StepVote && sent == *card {
			*card = nameOf(card)
		}
	}
	for i := range entries {
		if card := &entries[i].Signed.Grant.Card; entries[i].Step == wire.StepVote {
			n.sent.Add(nameOf(card), *card)
		}
	}
	return named
}
