package placement

import "github.com/lanternfield/ringcohort/internal/ring"

// burden is what a peer holds or is copying.
type burden struct {
	bytes, largestBytes uint64
	// farthest is the least reach that covers all of it that is still offered.
	farthest float64
}

func (p *Planner) burdenBeside(arc ring.Arc, seats []Seat) (b burden) {
	add := func(held ring.Arc, bytes uint64) {
		if !held.Overlaps(arc) {
			b.bytes += bytes
		}
		if b.largestBytes = max(b.largestBytes, bytes); p.offers(held) {
			b.farthest = max(b.farthest, reachNeeded(p.position, held))
		}
	}
	for _, seat := range seats {
		if cohort := seat.Cohort(); !p.lingersIn(cohort) { // such an arc gives way to one that wants this peer
			add(cohort.Arc.Arc, seat.Base().Tally.Bytes)
		}
	}
	for _, v := range p.visits {
		if _, total, copying := p.holdings.Copying(v.arc); copying {
			add(v.arc, max(total, v.bytes))
		}
	}
	return b
}

func (b burden) fits(moreBytes, budget uint64) bool {
	room := uint64(acceptShare * float64(budget))
	return moreBytes <= room && b.bytes+moreBytes <= room
}

// accepts reports whether this peer will take on an arc. If it holds back only because its budget
// has dipped, it withdraws the offer, so that the arc's cohort is not left owing it a seat.
func (p *Planner) accepts(arc ring.Arc, bytes uint64, seats []Seat) bool {
	if !p.offers(arc) {
		return false
	}
	o, b, steady := &p.offer, p.burdenBeside(arc, seats), p.steadyBudget()
	if reachNeeded(p.position, arc) <= b.farthest {
		return b.fits(bytes, p.roomBytes(1)) // the next dip would shed a farther arc, and not this one
	}
	if b.fits(bytes, steady) {
		return true
	}
	if b.largestBytes > 0 {
		bytes = min(bytes, 2*b.largestBytes) // the size is only the inviter's word
	}
	if !b.fits(bytes, steady) && b.fits(bytes, o.peakBudget) && o.control.withdraw(b.farthest, float64(steady), o.UniqueBytes) {
		p.publish()
	}
	return false
}
