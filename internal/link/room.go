package link

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// Sessions and connections run short of room alike, so both are counted and given up by these rules.

// Holding is how much of something scarce one session or connection has.
type Holding struct {
	// Card is its app's for a device.
	Card, Pass wire.Key
	Peer       bool
	Amount     int
	// Of the holdings of the card's passes that have most, the one with the highest Rank is given up first.
	Rank int64
}

// Spare picks what to give up: a holding of the card that has most, so one card's excess costs only
// that card. While apps together have over half, no peer gives anything up. all must not be empty.
func Spare[T any](all []T, holding func(T) Holding) T {
	holdings, byCard, byPass := make([]Holding, len(all)), map[wire.Key]int{}, map[[2]wire.Key]int{}
	var total, ofApps int
	for i := range all {
		h := holding(all[i])
		holdings[i], byCard[h.Card], total = h, byCard[h.Card]+h.Amount, total+h.Amount
		byPass[[2]wire.Key{h.Card, h.Pass}] += h.Amount
		if !h.Peer {
			ofApps += h.Amount
		}
	}
	spare, most := 0, [3]int64{-1}
	for i, h := range holdings {
		if h.Peer && 2*ofApps > total {
			continue
		}
		if has := [3]int64{int64(byCard[h.Card]), int64(byPass[[2]wire.Key{h.Card, h.Pass}]), h.Rank}; slices.Compare(has[:], most[:]) > 0 {
			spare, most = i, has
		}
	}
	return all[spare]
}

// leastSharedBytes is the size from which a message is worth looking up.
const leastSharedBytes = 16 << 10

// Shared finds the messages that wait in several queues at once, as a block does, and take memory only once.
type Shared struct {
	queues map[*byte]int
	// Bytes is by how much the queues together overstate what they keep.
	Bytes int
}

// Add notes that a message has joined a queue.
func (s *Shared) Add(message []byte) {
	if len(message) < leastSharedBytes {
		return
	}
	if s.queues == nil {
		s.queues = map[*byte]int{}
	}
	s.queues[&message[0]]++
	if s.queues[&message[0]] > 1 {
		s.Bytes += len(message)
	}
}

// Remove notes that it has left one.
func (s *Shared) Remove(message []byte) {
	switch {
	case len(message) < leastSharedBytes:
	case s.queues[&message[0]] > 1:
		s.queues[&message[0]]--
		s.Bytes -= len(message)
	default:
		delete(s.queues, &message[0])
	}
}
