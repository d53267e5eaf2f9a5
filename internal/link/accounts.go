package link

import "github.com/lanternfield/ringcohort/internal/wire"

// Every session and byte is charged to a card, which for a device is its app's. When either runs
// out, the card that holds most gives some up, so one card's backlog costs only that card.
const (
	maxSessions  = 16384
	maxHeldBytes = 256 << 20
)

// account is what one card holds.
type account struct {
	card           wire.Key
	sessions, held int
	// waiting is its sessions that await a turn to send.
	waiting [classes][]*session
}

type accounts struct {
	byCard map[wire.Key]*account
	held   int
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

func (a *accounts) charge(s *session, bytes int) {
	s.account.held += bytes
	a.held += bytes
}

// spareSession is the longest unused session of the card that has most.
func (*accounts) spareSession(all []*session) *session {
	spare := all[0]
	for _, s := range all {
		if more := s.account.sessions - spare.account.sessions; more > 0 || more == 0 && s.used < spare.used {
			spare = s
		}
	}
	return spare
}

func (e *Endpoint) keepWithinMemory() {
	for e.accounts.held > maxHeldBytes {
		largest := e.agenda[0]
		for _, s := range e.agenda {
			more := s.account.held - largest.account.held
			if more > 0 || more == 0 && s.outbox.bytes+s.inbox.bytes > largest.outbox.bytes+largest.inbox.bytes {
				largest = s
			}
		}
		e.end(largest)
	}
}
