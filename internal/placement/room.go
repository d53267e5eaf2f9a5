package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/room"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// roomFor is an arc's room in some share of the budget. What the council vouches for counts by the same share,
// so that the peer declines, sheds and is full in that order.
func (o *offer) roomFor(arc ring.Arc, budget uint64, stored []room.Stored) uint64 {
	share := min(float64(budget)/float64(max(o.roomBytes(1), 1)), 1)
	return max(room.For(arc, budget, stored), room.Vouched(o.trust.Rooms()).For(arc, budget, share, stored))
}

// RoomFor is the most of a budget that an arc may take, beside what is stored of the others.
func (p *Planner) RoomFor(arc ring.Arc, budget uint64, stored []room.Stored) uint64 {
	return p.offer.roomFor(arc, budget, stored)
}

// outgrown reports whether an arc had more than its room at the last review.
func (o *offer) outgrown(arc ring.Arc) bool {
	i := slices.IndexFunc(o.held, func(s room.Stored) bool { return s.Arc == arc })
	return i >= 0 && o.held[i].Bytes > o.roomFor(arc, o.usableBytes(), o.held)
}

// fitsRooms reports whether a further arc would fit its room, and leave theirs to those that the peer
// holds and offers. Otherwise the peer would shed one of them as soon as it was seated.
func (o *offer) fitsRooms(held []room.Stored, more room.Stored, budget uint64) bool {
	all := append(slices.Clone(held), more)
	over := func(s room.Stored, share float64) bool {
		return s.Bytes > o.roomFor(s.Arc, uint64(share*float64(budget)), all)
	}
	return !over(more, acceptShare) && !slices.ContainsFunc(held, func(s room.Stored) bool { return o.covers(s.Arc) && over(s, pressureShare) })
}

// A peer sheds when an arc nears the end of its room, before it has to refuse writes. One that is nearly full
// shrinks its reach. Any other sheds that arc alone, and keeps those beyond it.

func (o *offer) heldBytes() (bytes float64) {
	for _, s := range o.held {
		bytes += float64(s.Bytes)
	}
	return bytes
}

// weight is what an arc counts for towards pressure: past its room in a nearly full peer, also what is kept from it.
func (o *offer) weight(arc ring.Arc, bytes, budget float64) float64 {
	own, free := float64(o.roomFor(arc, uint64(pressureShare*budget), o.held)), pressureShare*budget-o.heldBytes()
	if bytes <= own || free < 0 || o.heldBytes() <= acceptShare*budget || slices.Contains(o.outsize, arc) {
		return bytes
	}
	return bytes + free + (bytes - own)
}

// shedOutsize reviews which arcs are shed alone. One that has pleaded is not, before the peer has its seat.
func (o *offer) shedOutsize(budget float64, pleaded func(ring.Arc) bool) {
	over := func(s room.Stored, budget float64) bool { return s.Bytes > o.roomFor(s.Arc, uint64(budget), o.held) }
	o.outsize = slices.DeleteFunc(o.outsize, func(arc ring.Arc) bool {
		return !slices.ContainsFunc(o.held, func(s room.Stored) bool { return s.Arc == arc && over(s, acceptShare*budget) })
	})
	pressed := slices.DeleteFunc(slices.Clone(o.held), func(s room.Stored) bool {
		return !over(s, pressureShare*budget) || !o.covers(s.Arc) || pleaded(s.Arc) || o.heldBytes() > acceptShare*budget
	})
	lasted := o.pressed.note(len(pressed) > 0, o.host.Elapsed(), o.damping.Pressure)
	if !o.pressed.on && o.heldBytes() <= acceptShare*budget {
		o.ampleBudget = budget
	}
	for _, s := range pressed {
		if lasted || over(s, pressureShare*o.ampleBudget) { // a budget that has dipped may come back
			o.outsize = append(o.outsize, s.Arc)
			o.beginRest(s)
		}
	}
	o.reviewRests(budget)
}

// refusal is a member's hint that it sheds one arc, which its contact cannot show.
func refusal(member wire.Key) wire.Doubt {
	return wire.Doubt{Peer: member, Stance: wire.StanceDeclined}
}

func (a *arcState) reportRefusal() {
	if s, now := &a.shortage, a.host.Elapsed(); a.offer.excepts(a.cohort.Arc.Arc) && now >= s.nextRefusal {
		s.nextRefusal = now + claimEvery
		a.tellVoters(&wire.Doubts{Cohort: a.cohort.ID, Peers: []wire.Doubt{refusal(a.self)}})
	}
}

func (a *arcState) noteRefusal(from wire.Key, m *wire.Doubts) {
	if s := &a.shortage; a.cohort.Has(from) && slices.Contains(m.Peers, refusal(from)) {
		if s.refusesUntil == nil {
			s.refusesUntil = map[wire.Key]time.Duration{}
		}
		s.refusesUntil[from] = a.host.Elapsed() + claimLasts
		a.lookSoon()
	}
}

func (o *offer) usableBytes() uint64 {
	return cmp.Or(o.usable, o.roomBytes(fullShare))
}

// reviewRooms has a budget that has fallen count against an arc's room only once the peer has had time to shed.
func (o *offer) reviewRooms() {
	d, usable := o.damping, uint64(fullShare*o.roomyBudget)
	over := usable < o.usable && slices.ContainsFunc(o.held, func(s room.Stored) bool { return s.Bytes > o.roomFor(s.Arc, usable, o.held) })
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
	return size.Known && !Covers(p.position, FarthestSeat(p.settings(), size.Peers), arc)
}

// FarthestSeat is the reach beyond which a peer, in a ring of so many, takes no new seat.
func FarthestSeat(settings wire.Settings, peers float64) float64 {
	return 2 * reachCap(settings, peers)
}
