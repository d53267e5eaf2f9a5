package link

import (
	"math/bits"
	"time"
)

const (
	// ackDelay lets a vote or a reply take the acknowledgement along.
	ackDelay = 25 * time.Millisecond
	ackEvery = 8
	// ackRepeats is how many acknowledgements name each packet, since they can be lost too.
	ackRepeats = 3
)

// window has a bit for each of the packets before the highest, nearest first.
type window [8]uint64

const windowPackets = 64 * uint64(len(window{}))

func (w *window) has(back uint64) bool { return back < windowPackets && w[back/64]>>(back%64)&1 == 1 }

func (w *window) set(back uint64) {
	if back < windowPackets {
		w[back/64] |= 1 << (back % 64)
	}
}

func (w *window) shift(by uint64) {
	words, bits := int(min(by, windowPackets)/64), by%64
	for i := len(w) - 1; i >= 0; i-- {
		var word uint64
		if i >= words {
			word = w[i-words] << bits
		}
		if i > words {
			word |= w[i-words-1] >> (64 - bits)
		}
		w[i] = word
	}
}

// arrivals is which of a session's packets have come. It also guards against replays.
type arrivals struct {
	highest   uint64
	highestAt time.Duration
	seen      window
	// lowest is the least number that came in each of the last few spells between acknowledgements, or 0.
	lowest  [ackRepeats]uint64
	unacked int
	ackAt   time.Duration
}

// note reports whether a packet is new.
func (a *arrivals) note(number uint64, at time.Duration) bool {
	switch back := a.highest - number - 1; {
	case number > a.highest:
		a.seen.shift(number - a.highest)
		a.seen.set(number - a.highest - 1)
		a.highest, a.highestAt = number, at
	case number == a.highest || back >= windowPackets || a.seen.has(back):
		return false
	default:
		a.seen.set(back)
	}
	if a.lowest[0] == 0 || number < a.lowest[0] {
		a.lowest[0] = number
	}
	return true
}

// loss is the share of the last 64 packets that have not come.
func (a *arrivals) loss() float64 {
	return float64(int(min(a.highest, 64))-bits.OnesCount64(a.seen[0])) / 64
}

func (a *arrivals) owe(now time.Duration, atOnce bool) {
	a.unacked++
	a.ackAt = min(a.ackAt, now+ackDelay)
	if atOnce || a.unacked >= ackEvery {
		a.ackAt = now
	}
}

func (a *arrivals) ack(now time.Duration) Ack {
	ack := Ack{Highest: a.highest, At: uint32(a.highestAt.Microseconds()), Held: uint32((now - a.highestAt).Microseconds()), Seen: a.seen}
	for _, lowest := range a.lowest {
		if lowest != 0 {
			ack.SeenBytes = max(ack.SeenBytes, int(min(a.highest-lowest, windowPackets)+7)/8)
		}
	}
	return ack
}

func (a *arrivals) acked() {
	copy(a.lowest[1:], a.lowest[:])
	a.lowest[0], a.unacked, a.ackAt = 0, 0, never
}
