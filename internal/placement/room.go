package placement

import (
	"cmp"
	"slices"

	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/room"
)

// outgrown reports whether an arc had more than its room at the last review.
func (o *offer) outgrown(arc ring.Arc) bool {
	i := slices.IndexFunc(o.held, func(s room.Stored) bool { return s.Arc == arc })
	return i >= 0 && o.held[i].Bytes > room.For(arc, o.usableBytes(), o.held)
}

// fitsRooms reports whether a further arc would fit its room, and leave theirs to those that the peer
// holds and offers. Otherwise the peer would shed one of them as soon as it was seated.
func (o *offer) fitsRooms(held []room.Stored, more room.Stored, budget uint64) bool {
	all := append(slices.Clone(held), more)
	over := func(s room.Stored, share float64) bool {
		return s.Bytes > room.For(s.Arc, uint64(share*float64(budget)), all)
	}
	return !over(more, acceptShare) && !slices.ContainsFunc(held, func(s room.Stored) bool { return o.covers(s.Arc) && over(s, pressureShare) })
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
	return cmp.Or(o.usable, o.roomBytes(fullShare))
}

// reviewRooms has a budget that has fallen count against an arc's room only once the peer has had time to shed.
func (o *offer) reviewRooms() {
	d, usable := o.damping, uint64(fullShare*o.roomyBudget)
	over := usable < o.usable && slices.ContainsFunc(o.held, func(s room.Stored) bool { return s.Bytes > room.For(s.Arc, usable, o.held) })
	if o.cramped.note(over, o.host.Elapsed(), d.Pressure+d.MaxWait+d.Calm) || !over {
		o.usable = usable
	}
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
