package commit

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// busyFor is how long an arc's word that a position is busy stands. Asking again costs a round trip
// only where two of a transaction's keys are busy.
const busyFor = 10 * time.Second

// A key is another's rival if it has one part in rivalShare of its load. That bounds the intents on the busiest
// key, and the arcs whose outage can freeze it.
const rivalShare = 8

// busyKeys is the positions that coordinators have asked to go last.
type busyKeys map[ring.Position]busyKey

type busyKey struct {
	load  uint32
	until time.Duration
}

func (b busyKeys) note(word *wire.Postponed, now time.Duration) {
	if len(b) >= maxNotes {
		clear(b)
	}
	b[word.At] = busyKey{word.Load, now + busyFor}
}

func (b busyKeys) loadAt(p ring.Position, now time.Duration) uint32 {
	if key := b[p]; key.until > now {
		return key.load
	}
	return 0
}
