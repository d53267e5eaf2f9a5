package link

import (
	"slices"

	"time"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// Every session and byte is charged to a card, which for a device is its app's. When either runs
// out, the card that holds most gives some up, so one card's backlog costs only that card.
const (
	// MaxHeldBytes bounds queued and half-received messages on the largest machine.
	MaxHeldBytes = 256 << 20
	// A session takes up to sessionBytes beside its messages, and all together may take as much as those.
	maxSessions  = 16384
	sessionBytes = 4 << 10
)

// account is what one card holds.
type account struct {
	card     wire.Key
	sessions int
	// waiting is its sessions that await a turn to send.
	waiting      [classes][]*session
	testimony    testimony
	doubtedUntil time.Duration
}

type accounts struct {
	byCard map[wire.Key]*account
	held   int
	shared Shared
}

func (a *accounts) join(card wire.Key) *account {
	joined := a.byCard[card]
	if joined == nil {
		joined = &account{card: card}
		a.byCard[card] = joined
	}
	joined.sessions++
	return joined
}

func (a *accounts) leave(left *account) {
	left.sessions--
	if left.sessions == 0 {
		delete(a.byCard, left.card)
	}
}

// spareSession is the longest unused session of the card that has most, and within that of the pass that has most.
func (*accounts) spareSession(all []*session) *session {
	spare := all[0]
	for _, s := range all {
		if more := s.account.sessions - spare.account.sessions; more > 0 || more == 0 && s.used < spare.used {
			spare = s
		}
	}
	ofCard := slices.DeleteFunc(slices.Clone(all), func(s *session) bool { return s.account != spare.account })
	return Spare(ofCard, func(s *session) Holding { return Holding{Pass: s.peer.Grant.Pass(), Amount: 1, Rank: -int64(s.used)} })
}

func (e *Endpoint) keepWithinMemory() {
	for e.accounts.held-e.accounts.shared.Bytes > e.config.HeldBytes {
		e.end(Spare(e.agenda, func(s *session) Holding {
			bytes := s.outbox.bytes + s.inbox.bytes
			return Holding{Card: s.account.card, Pass: s.peer.Grant.Pass(), Peer: s.peer.Link == 0, Amount: bytes, Rank: int64(bytes)}
		}))
	}
}
