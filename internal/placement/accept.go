package placement

import (
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/room"
)

// burden is what a peer holds or is copying.
type burden struct {
	bytes, largestBytes uint64
	arcs                []room.Stored
	// farthest is the least reach that covers all of it that is still offered.
	farthest float64
}

func (b burden) fits(moreBytes, budget uint64) bool {
	most := uint64(acceptShare * float64(budget))
	return moreBytes <= most && b.bytes+moreBytes <= most
}

// fits reports whether this peer has room for an arc.
func (o *offer) fits(b burden, arc ring.Arc, bytes uint64, pleads bool) bool {
	if pleads {
		return o.fitsAtNeed(b, room.Stored{Arc: arc, Bytes: bytes})
	}
	budget := o.roomBytes(1) // the next dip would shed a farther arc, and not this one
	if reachNeeded(o.position, arc) > b.farthest {
		budget = o.steadyBudget()
	}
	return !o.resting(arc, bytes) && b.fits(bytes, budget) && o.fitsRooms(b.arcs, room.Stored{Arc: arc, Bytes: bytes}, budget)
}

// exceeded reports whether a voter's size for an arc is more than this peer could follow it to. Its own copy may lag.
// A budget that has only dipped does not count.
func (o *offer) exceeded(b burden, bytes uint64) bool {
	budget := max(o.roomBytes(1), uint64(o.roomyBudget))
	return bytes > budget-min(b.bytes, budget)
}

// accept reports whether this peer will take on an arc whose size is known to lie between two bounds.
// It also corrects an offer that the size shows to be wrong, so that no cohort is left owing it a seat.
func (o *offer) accept(b burden, arc ring.Arc, atLeast, atMost uint64, pleads bool) bool {
	steady := o.steadyBudget()
	if o.UniqueBytes == 0 && atLeast > 0 {
		// The offer was made blind. One arc may be unlike the rest, so it is not cut to nothing.
		o.UniqueBytes = float64(atLeast) / arc.Share()
		o.control.Reach = min(o.control.Reach, max(arc.Share(), min(wholeArcs(float64(steady), o.UniqueBytes, arc.Share()),
			affordable(o.damping, float64(steady), o.UniqueBytes))))
		o.publish()
	}
	if o.covers(arc) && o.fits(b, arc, atMost, pleads) {
		return true
	}
	if b.largestBytes > 0 {
		atLeast = min(atLeast, 2*b.largestBytes) // an outsize arc says nothing of the others
	}
	dipped := reachNeeded(o.position, arc) > b.farthest && !b.fits(atLeast, steady) && b.fits(atLeast, o.peakBudget)
	if dipped && o.control.withdraw(b.farthest, float64(steady), o.UniqueBytes) {
		o.publish()
	}
	return false
}
