package entry

import (
	"cmp"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Past its budget an entry only gives directions, which take one packet.
const (
	// visitBytes is about what one sends: a proof, a certificate and an answer.
	visitBytes = 8 << 10
	// One card's visits may take cardShare of the uplink, and all cards' twice that.
	cardShare = 0.25
	burst     = time.Second
	maxVisits = 256
	maxCards  = 4096
	// usualPace is taken, in bytes a second, for a line that is not measured.
	usualPace = 1e6
)

type budget struct {
	all   host.Bucket
	cards *simplelru.LRU[wire.Key, host.Bucket]
}

// admits turns spare questions away first, so that a busy app's entries serve three times as many of its devices.
func (e *Entry) admits(grant *wire.Grant, bytes int, spare bool) bool {
	b, pace, now := &e.budget, usualPace, e.Host.Elapsed()
	if b.cards == nil {
		b.cards, _ = simplelru.NewLRU[wire.Key, host.Bucket](maxCards, nil) // fails only for a size below 1
	}
	if e.Line != nil {
		pace = cmp.Or(e.Line.Pace(), pace)
	}
	cost := time.Duration(float64(bytes) / (cardShare * pace) * float64(time.Second))
	card, _ := b.cards.Get(grant.Card.Key)
	if spare && max(card.Owed(now), b.all.Owed(now)) > burst/2 || len(e.visits) >= maxVisits ||
		!card.Take(now, cost, burst) || !b.all.Take(now, cost/2, burst) {
		return false
	}
	b.cards.Add(grant.Card.Key, card)
	return true
}
