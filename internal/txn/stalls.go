package txn

import (
	"maps"
	"time"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// stallWaits is how many times drainWait a stall is remembered.
const stallWaits = 8

const stuckAfter = 3 * drainWait

// stalls is the keys where one older intent has lately kept votes waiting for nearly all of drainWait. Its other arc is out, or
// does not tell of deadlocks. Votes across arcs are refused there at once, or their own intents would spread the stall to other keys.
type stalls struct {
	now time.Duration
	// met is when each intent was first in the way, of a vote or of reads that votes were held for, and when last.
	met map[wire.Hash]meetings
	// found is when each key was last stalled.
	found map[wire.Name]time.Duration
}

type meetings struct{ first, last time.Duration }

func (s *stalls) beginBlock(now time.Duration) *stalls {
	if s.now = now; s.found == nil {
		s.met, s.found = map[wire.Hash]meetings{}, map[wire.Name]time.Duration{}
	}
	maps.DeleteFunc(s.met, func(_ wire.Hash, m meetings) bool { return now-m.last > stuckAfter })
	maps.DeleteFunc(s.found, func(_ wire.Name, at time.Duration) bool { return now-at > stallWaits*drainWait })
	return s
}

// meet notes that an intent is in the way, and gives how long it has been.
func (s *stalls) meet(held *wire.Lock) time.Duration {
	m, seen := s.met[held.Body]
	if !seen {
		m.first = s.now
	}
	s.met[held.Body] = meetings{m.first, s.now}
	return s.now - m.first
}

// isStuck reports whether a key has an intent that neither its signer nor a finisher has ended. Holding others back would not free it.
func (s *stalls) isStuck(c *cell) (stuck bool) {
	for i := range c.head.Locks {
		stuck = s.meet(&c.head.Locks[i]) >= stuckAfter || stuck
	}
	return stuck
}

// meets notes the older intents in a vote's way, and reports whether one is on a stalled key.
func (s *stalls) meets(p *part) (stalled bool) {
	for i := range p.cells {
		c := &p.cells[i]
		c.eachInTheWay(func(held *wire.Lock) {
			if !older(held, &c.want) {
				return
			}
			if s.meet(held) >= drainWait-patience/2 {
				s.found[c.name] = s.now
			}
			_, found := s.found[c.name]
			stalled = stalled || found
		})
	}
	return stalled
}
