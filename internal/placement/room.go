package placement

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/room"
)

// outgrown reports whether an arc had more than its room at the last review.
func (o *offer) outgrown(arc ring.Arc) bool {
	i := slices.IndexFunc(o.held, func(s room.Stored) bool { return s.Arc == arc })
	return i >= 0 && o.held[i].Bytes > room.For(arc, o.usableBytes(), o.held)
}

// weight is what an arc counts for towards pressure. One that nears the end of its room counts for what
// is kept from it too, so that the peer sheds before it has to refuse writes.
func (o *offer) weight(arc ring.Arc, bytes, budget float64) float64 {
	own, free := float64(room.For(arc, uint64(pressureShare*budget), o.held)), pressureShare*budget
	for _, s := range o.held {
		free -= float64(s.Bytes)
	}
	if bytes <= own || free < 0 {
		return bytes
	}
	return bytes + free + (bytes - own)
}

func (o *offer) usableBytes() uint64 {
	if o.roomyBudget == 0 {
		return o.roomBytes(fullShare)
	}
	return uint64(fullShare * o.roomyBudget)
}

// UsableBytes is how much this peer's arcs may take together. A budget that has fallen below what they
// have does not count, since they cannot shrink to fit it.
func (p *Planner) UsableBytes() uint64 { return p.offer.usableBytes() }

// TooFar reports whether an arc lies beyond twice the most that this peer may offer. Only a captured cohort,
// or one that has yet to notice a far larger ring, would have it as a member.
func (p *Planner) TooFar(arc ring.Arc) bool {
	size := p.overlay.Size()
	return size.Known && !Covers(p.position, 2*reachCap(p.settings(), size.Peers), arc)
}
