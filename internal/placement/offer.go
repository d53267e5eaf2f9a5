package placement

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/room"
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
	*env
	storedOffer
	control     reachControl
	capacity    uint64
	storedBytes uint64
	// held is the sizes of the seats, and full is set if together they leave no room.
	held []room.Stored
	full bool
	// promised is held with what imports have reserved, or nil if that is nothing.
	promised []room.Stored
	// ceiling hides some of the reach without changing it, so that it is offered again on another link or in another month.
	ceiling float64
	// short times this peer's holding more than its budget has room for, and roomyBudget is the
	// last budget that had room.
	short       spell
	roomyBudget float64
	// usable is what the arcs' rooms are parts of, and cramped times a fall in it that leaves one too little.
	usable  uint64
	cramped spell
	// outsize is the held arcs that are no longer offered. pressed times others' nearing the end of their
	// rooms, and ampleBudget is the last budget at which none did.
	outsize     []ring.Arc
	pressed     spell
	ampleBudget float64
	rests       []*rest
	// dipBudget is the least budget of the last slowDwells dwells, and dipAt when it was last seen.
	dipBudget uint64
	dipAt     time.Duration
	// peakBudget is the greatest budget since the peer started.
	peakBudget uint64
	// unrelieved times this peer's holding a vote that it no longer offers to.
	unrelieved spell
	stuck      []ring.Arc
	gauge      gauge
}

func newOffer(e *env, capacity uint64, ceiling float64) *offer {
	o := &offer{env: e, capacity: cmp.Or(capacity, DefaultCapacity), ceiling: ceiling, rests: loadRests(e.disk)}
	published := o.contactOf(o.self)
	switch _, err := binary.Decode(o.disk.Get(offerKey), binary.BigEndian, &o.storedOffer); {
	case err == nil:
	case published != nil && published.Reach > 0:
		// A founder's offer suits its budget. Until it holds an arc, and so can tell how large the
		// ring is, only a larger budget is a reason to offer more.
		o.Reach = reachMemory{Reach: published.Reach, Tight: affordable(o.damping, float64(o.roomBytes(1)), 0)}
	default:
		o.Reach.Reach, o.Provisional = 1, true // the room is checked at each invitation anyway
	}
	o.control = reachControl{reachMemory: o.Reach, damping: o.damping, last: o.host.Elapsed()}
	o.publish()
	return o
}

// publish stores the offer, and announces it if it is news.
func (o *offer) publish() {
	o.Reach = o.control.reachMemory
	record, _ := binary.Append(nil, binary.BigEndian, &o.storedOffer) // fails only for a field of no fixed size
	o.disk.Write([]kv.Change{{Key: offerKey, Value: record}})
	o.disk.AfterSync(func() {}) // an idle peer may sync nothing else before a crash
	if old := o.contactOf(o.self); old == nil || old.Reach != o.reach() || old.Leaving != o.Leaving {
		o.overlay.Offer(o.reach(), o.Leaving)
	}
}

// reach is the share of the ring that this peer offers to store.
func (o *offer) reach() float64 { return min(o.control.Reach, o.ceiling) }

func (o *offer) warnings() (warnings []string) {
	now := o.host.Elapsed()
	for _, s := range o.held {
		if !o.full && !o.short.on && o.outgrown(s.Arc) {
			warnings = append(warnings, fmt.Sprintf("no room for arc %v: it has %d bytes, and the rest of the budget is kept for this peer's other arcs; "+
				"raise the capacity, free some disk or add peers", s.Arc, s.Bytes))
		}
	}
	if o.full || o.short.on {
		warnings = append(warnings, fmt.Sprintf("no room: %d bytes are stored and the budget is %d; raise the capacity, free some disk or add peers",
			o.storedBytes, o.roomBytes(1)))
	}
	if o.unrelieved.on && now-o.unrelieved.since >= warnAfter {
		warnings = append(warnings, fmt.Sprintf("still voting in %v beyond this peer's offer, because no other peer has taken over yet", o.stuck))
	}
	if o.restraint.on() && o.restraint.loss.on {
		warnings = append(warnings, "much of the ring is out of reach: arcs get new voters, but no new standbys")
	}
	return warnings
}

func (o *offer) covers(arc ring.Arc) bool {
	return !o.Leaving && Covers(o.position, o.reach(), arc) && !o.excepts(arc)
}

// excepts reports whether an arc is declined whatever the reach.
func (o *offer) excepts(arc ring.Arc) bool {
	return slices.Contains(o.outsize, arc) || o.clocks.declines(arc)
}

// roomBytes is a share of the budget. The store's own bytes count as room, or shedding would
// raise the budget, which would grow the reach, which would fill the disk again.
func (o *offer) roomBytes(share float64) uint64 {
	used, free := o.disk.Usage()
	disk := float64(used) + float64(free)
	return uint64(share * min(float64(o.capacity), disk-min(disk/10, maxReserve), 1<<62))
}

// steadyBudget is what a new arc must fit in. An arc taken while a wobbling budget is high would
// soon go back to the peer that it displaced, so a gain counts only once it is large or has lasted.
func (o *offer) steadyBudget() uint64 {
	d, budget, now := o.damping, o.roomBytes(1), o.host.Elapsed()
	o.peakBudget = max(o.peakBudget, budget)
	if budget <= o.dipBudget || float64(budget) > (1+d.GrowthMargin)*float64(o.dipBudget) || now-o.dipAt >= slowDwells*d.Dwell {
		o.dipBudget, o.dipAt = budget, now
	}
	return o.dipBudget
}

// review keeps the offer in line with the budget, and says how soon to look again.
func (o *offer) review(seats []Seat, pleaded func(ring.Arc) bool) time.Duration {
	now := o.host.Elapsed()
	c := circumstances{now: now, budget: float64(o.roomBytes(1)), limit: o.control.Reach, unsure: o.restraint.loss.on}
	o.steadyBudget() // to note a dip
	var bytes, share, widest float64
	o.stuck, o.held = nil, nil
	for _, seat := range seats {
		o.held = append(o.held, room.Stored{Arc: seat.Cohort().Arc.Arc, Bytes: seat.Base().Tally.Bytes})
	}
	// A reach that shrank for the rooms now might leave out the arc that has pleaded, before it has seated this peer.
	yielding := slices.ContainsFunc(o.held, func(s room.Stored) bool { return pleaded(s.Arc) })
	for _, seat := range seats {
		cohort, size := seat.Cohort(), float64(seat.Base().Tally.Bytes)
		bytes, share, widest = bytes+size, share+cohort.Arc.Share(), max(widest, cohort.Arc.Share())
		if !yielding {
			size = o.weight(cohort.Arc.Arc, size, c.budget)
		}
		if cohort.Has(o.self) {
			c.loads = append(c.loads, load{need: reachNeeded(o.position, cohort.Arc.Arc), bytes: size})
		}
		if cohort.Seat(o.self) >= 0 && !o.covers(cohort.Arc.Arc) {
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
	if o.storedBytes = o.holdings.StoredBytes(); float64(o.storedBytes) > max(pressureShare*c.budget, bytes) {
		o.holdings.Shed(o.roomBytes(acceptShare))
		o.storedBytes = o.holdings.StoredBytes()
	}
	o.full = o.outOfRoom(bytes, c.budget) || o.diskNearlyFull()
	o.notePromises(seats)
	o.reviewRooms()
	o.shedOutsize(c.budget, pleaded)

	size := o.overlay.Size()
	if size.Known {
		c.limit = reachCap(o.settings(), size.Peers)
	}
	if o.Provisional && size.Known {
		o.Provisional, o.control.Reach = false, min(o.control.Reach, c.limit)
		o.publish()
	}
	if len(seats) == 0 && o.UniqueBytes > 0 && o.control.Reach < c.limit && !o.Leaving && o.control.Reach < o.ceiling {
		o.askSize()
	}
	if widest > 0 {
		c.limit = min(c.limit, wholeArcs(c.budget, c.uniqueBytes, widest))
	}
	if !o.Leaving && o.control.step(c) {
		o.publish()
	}
	if o.full || o.short.on || o.pressed.on || o.control.pressure > 0 || o.storedBytes > before && float64(o.storedBytes) > c.budget/4 {
		return leadingTick
	}
	return idleTick
}

// outOfRoom reports whether the held bytes should count towards refusing writes. A budget that has
// fallen says nothing of the ring's room until the peer has had time to shed its arcs, so for that
// long the last one that had room stands.
func (o *offer) outOfRoom(bytes, budget float64) bool {
	d := o.damping
	unrelieved := o.short.note(bytes > fullShare*budget, o.host.Elapsed(), d.Pressure+d.MaxWait+d.Calm)
	if !o.short.on {
		o.roomyBudget = budget
	}
	return unrelieved || bytes > fullShare*o.roomyBudget
}

// diskNearlyFull catches what certified sizes cannot: the store's own overhead eating the reserve.
func (o *offer) diskNearlyFull() bool {
	used, free := o.disk.Usage()
	return float64(free) < min((float64(used)+float64(free))/10, maxReserve)/2
}
