package placement

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/ring"
)

// Room that imports have reserved counts only towards refusing writes. It moves no seat and splits no arc, since it costs an app nothing to ask.

func (o *offer) notePromises(seats []Seat) {
	if o.promised = slices.Clone(o.held); !slices.ContainsFunc(seats, func(s Seat) bool { return s.Reserved() > 0 }) {
		o.promised = nil
		return
	}
	for i, seat := range seats {
		o.promised[i].Bytes += seat.Reserved()
	}
}

// promisedAway reports whether reservations took the last of an arc's room, at the last review.
func (o *offer) promisedAway(arc ring.Arc) bool {
	var all, own uint64
	for _, s := range o.promised {
		if all += s.Bytes; s.Arc == arc {
			own = s.Bytes
		}
	}
	return all > 0 && (all > o.roomBytes(fullShare) || own > o.roomFor(arc, o.usableBytes(), o.promised))
}
