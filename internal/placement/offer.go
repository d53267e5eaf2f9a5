package placement

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/ring"
)

const (
	// DefaultCapacity is the budget of a peer that is given none.
	DefaultCapacity = 10_000_000_000
	// maxReserve bounds the tenth of the disk's room that is left for logs and other programs.
	maxReserve = 1 << 30
	// warnAfter is how long a problem lasts before status mentions it.
	warnAfter = time.Minute
)

var offerKey = []byte("p/offer")

// storedOffer is the record at offerKey, in fixed-width fields.
type storedOffer struct {
	Reach reachMemory
	// UniqueBytes is the last estimate of the ring's data, for a peer that holds no arc now.
	UniqueBytes float64
	Leaving     bool
	// Provisional marks a first offer that was made before the ring's size was known.
	Provisional bool
}

// offer is this peer's budget, and what it has promised with it.
type offer struct {
	storedOffer
	control     reachControl
	capacity    uint64
	storedBytes uint64
	full        bool
	// metered hides the reach without changing it, so that it is offered again on another link.
	metered bool
	// short times this peer's holding more than its budget has room for, and roomyBudget is the
	// last budget that had room.
	short       spell
	roomyBudget float64
	// dipBudget is the least budget of the last slowDwells dwells, and dipAt when it was last seen.
	dipBudget uint64
	dipAt     time.Duration
	// peakBudget is the greatest budget since the peer started.
	peakBudget uint64
	// unrelieved times this peer's holding a vote that it no longer offers to.
	unrelieved spell
	stuck      []ring.Arc
}

func (p *Planner) startOffer(capacity uint64) {
	o := &p.offer
	o.capacity = cmp.Or(capacity, DefaultCapacity)
	published := p.contactOf(p.self)
	switch _, err := binary.Decode(p.disk.Get(offerKey), binary.BigEndian, &o.storedOffer); {
	case err == nil:
	case published != nil && published.Reach > 0:
		// A founder's offer suits its budget. Until it holds an arc, and so can tell how large the
		// ring is, only a larger budget is a reason to offer more.
		o.Reach = reachMemory{Reach: published.Reach, Tight: affordable(p.damping, float64(p.roomBytes(1)), 0)}
	default:
		o.Reach.Reach, o.Provisional = 1, true // the room is checked at each invitation anyway
	}
	o.control = reachControl{reachMemory: o.Reach, damping: p.damping, last: p.host.Elapsed()}
	p.publish()
}

// publish stores the offer, and announces it if it is news.
func (p *Planner) publish() {
	o := &p.offer
	o.Reach = o.control.reachMemory
	record, _ := binary.Append(nil, binary.BigEndian, &o.storedOffer) // fails only for a field of no fixed size
	p.disk.Write([]kv.Change{{Key: offerKey, Value: record}})
	if old := p.contactOf(p.self); old == nil || old.Reach != p.Reach() || old.Leaving != o.Leaving {
		p.overlay.Offer(p.Reach(), o.Leaving)
	}
}

// Reach is the share of the ring that this peer offers to store.
func (p *Planner) Reach() float64 {
	if p.offer.metered {
		return 0
	}
	return p.offer.control.Reach
}

// SetCapacity changes the budget. Reach follows once the change has lasted.
func (p *Planner) SetCapacity(bytes uint64) {
	p.offer.capacity = bytes
	p.Changed()
}

// Leave retires this peer for good. It keeps each duty until the arc's cohort has relieved it.
func (p *Planner) Leave() {
	p.offer.Leaving = true
	p.publish()
	p.Changed()
}

// Leaving reports whether Leave has been called, in this run or an earlier one.
func (p *Planner) Leaving() bool { return p.offer.Leaving }

// Warnings says, for status, what lasting trouble this peer has with its room and its duties.
func (p *Planner) Warnings() (warnings []string) {
	o, now := &p.offer, p.host.Elapsed()
	if o.full || o.short.on {
		warnings = append(warnings, fmt.Sprintf("no room: %d bytes are stored and the budget is %d; raise the capacity, free some disk or add peers",
			o.storedBytes, p.roomBytes(1)))
	}
	if o.unrelieved.on && now-o.unrelieved.since >= warnAfter {
		warnings = append(warnings, fmt.Sprintf("still voting in %v beyond this peer's offer, because no other peer has taken over yet", o.stuck))
	}
	if p.restrained {
		warnings = append(warnings, "much of the ring is out of reach: only arcs in danger are being refilled")
	}
	return warnings
}

func (p *Planner) offers(arc ring.Arc) bool {
	return !p.Leaving() && Covers(p.position, p.Reach(), arc)
}

// roomBytes is a share of the budget. The store's own bytes count as room, or shedding would
// raise the budget, which would grow the reach, which would fill the disk again.
func (p *Planner) roomBytes(share float64) uint64 {
	used, free := p.disk.Usage()
	disk := float64(used) + float64(free)
	return uint64(share * min(float64(p.offer.capacity), disk-min(disk/10, maxReserve), 1<<62))
}

// steadyBudget is what a new arc must fit in. An arc taken while a wobbling budget is high would
// soon go back to the peer that it displaced, so a gain counts only once it is large or has lasted.
func (p *Planner) steadyBudget() uint64 {
	o, d, budget, now := &p.offer, p.damping, p.roomBytes(1), p.host.Elapsed()
	o.peakBudget = max(o.peakBudget, budget)
	if budget <= o.dipBudget || float64(budget) > (1+d.GrowthMargin)*float64(o.dipBudget) || now-o.dipAt >= slowDwells*d.Dwell {
		o.dipBudget, o.dipAt = budget, now
	}
	return o.dipBudget
}

// reviewOffer keeps the offer in line with the budget, and says how soon to look again.
func (p *Planner) reviewOffer(seats []Seat) time.Duration {
	o, now := &p.offer, p.host.Elapsed()
	c := circumstances{now: now, budget: float64(p.roomBytes(1)), limit: o.control.Reach, unsure: p.wideLoss.on}
	p.steadyBudget() // to note a dip
	var bytes, share, widest float64
	o.stuck = nil
	for _, seat := range seats {
		cohort, size := seat.Cohort(), float64(seat.Base().Tally.Bytes)
		bytes, share, widest = bytes+size, share+cohort.Arc.Share(), max(widest, cohort.Arc.Share())
		if cohort.Has(p.self) {
			c.loads = append(c.loads, load{need: reachNeeded(p.position, cohort.Arc.Arc), bytes: size})
		}
		if cohort.Seat(p.self) >= 0 && !p.offers(cohort.Arc.Arc) {
			o.stuck = append(o.stuck, cohort.Arc.Arc)
		}
	}
	o.unrelieved.note(len(o.stuck) > 0, now, 0)
	if share > 0 {
		if o.UniqueBytes == 0 {
			o.control.Tight = 0 // it was worked out blind
		}
		o.UniqueBytes = bytes / share
	}
	c.uniqueBytes = o.UniqueBytes

	before := o.storedBytes
	if o.storedBytes = p.holdings.StoredBytes(); float64(o.storedBytes) > max(pressureShare*c.budget, bytes) {
		p.holdings.Shed()
		o.storedBytes = p.holdings.StoredBytes()
	}
	o.full = p.outOfRoom(bytes, c.budget) || p.diskNearlyFull()

	size := p.overlay.Size()
	if size.Known {
		c.limit = reachCap(p.settings(), size.Peers)
	}
	if o.Provisional && size.Known {
		o.Provisional, o.control.Reach = false, min(o.control.Reach, c.limit)
		p.publish()
	}
	if widest > 0 {
		c.limit = min(c.limit, wholeArcs(c.budget, c.uniqueBytes, widest))
	}
	if !o.Leaving && o.control.step(c) {
		p.publish()
	}
	if o.full || o.short.on || o.control.pressure > 0 || o.storedBytes > before && float64(o.storedBytes) > c.budget/4 {
		return leadingTick
	}
	return idleTick
}

// outOfRoom reports whether the held bytes should count towards refusing writes. A budget that has
// fallen says nothing of the ring's room until the peer has had time to shed its arcs, so for that
// long the last one that had room stands.
func (p *Planner) outOfRoom(bytes, budget float64) bool {
	o, d := &p.offer, p.damping
	unrelieved := o.short.note(bytes > fullShare*budget, p.host.Elapsed(), d.Pressure+d.Delay+d.Grace)
	if !o.short.on {
		o.roomyBudget = budget
	}
	return unrelieved || bytes > fullShare*o.roomyBudget
}

// diskNearlyFull catches what certified sizes cannot: the store's own overhead eating the reserve.
func (p *Planner) diskNearlyFull() bool {
	used, free := p.disk.Usage()
	return float64(free) < min((float64(used)+float64(free))/10, maxReserve)/2
}
