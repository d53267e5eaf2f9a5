package commit

import (
	"cmp"
	"math"
	"time"

	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A liar can keep any signed attempt and play it when its date comes. So a write applies once only if
// no attempt at it is valid after one of its arcs could have forgotten it. These rules ensure that:
//
//  1. An attempt is dated within lead of a time that one of its own arcs has certified. No clock
//     stands in for that, neither the sender's nor another arc's. If that time was false, the arc
//     voids the attempt when it finds out.
//  2. The age of the call comes out of that lead, so a resend that is made within the hour ends
//     before the first sending's memory does. Age goes by whichever of the host's clocks has counted more.
//  3. An attempt is dated within lead of the earlier ones of its call, and in their era, unless nothing
//     can have been applied yet. That bounds the call's age even if both clocks stood still.

// lead leaves room in txn.MaxLead for a slow block when the write was applied, and a fast one now.
const lead = txn.MaxLead - 2*txn.MaxSkew

// Call is when an app asked for a transaction.
type Call struct {
	elapsed time.Duration
	wall    wire.Time
	// NewID is whether the id was drawn for this call, so that nothing has been sent under it before.
	NewID bool
}

// CallNow is a call that is being made.
func CallNow(h host.Host) Call { return Call{elapsed: h.Elapsed(), wall: wire.TimeOf(h.Now())} }

// leadLeft is what the call's age leaves of the lead. Elapsed stands still while a machine sleeps.
func (c Call) leadLeft(h host.Host) time.Duration {
	if wall := wire.TimeOf(h.Now()); wall <= c.wall.Add(lead) {
		return lead - max(h.Elapsed()-c.elapsed, time.Duration(max(wall-c.wall, 0))*time.Millisecond)
	}
	return -1
}

// arcClocks is what each arc has certified of its time.
type arcClocks struct {
	readings map[ring.Arc]*reading
	// results counts those that have been heard.
	results uint64
}

// reading is an arc's last result.
type reading struct {
	generation uint32
	height     uint64
	time       wire.Time
	// heard is its place among all results, and eraHeard that of the one that gave the era.
	heard, eraHeard uint64
	// skew is what the arc was last seen to be ahead of the host's clock by.
	skew wire.Time
	era  uint32
}

// date is what a run's arcs make of one reading of the host's clock.
type date struct {
	// now is the time of the arc that is furthest ahead. The others take its word for a deadline.
	now wire.Time
	// latest is the last date that this arc's certificate allows.
	latest wire.Time
	era    uint32
	// unheard is whether an arc is known only by its founding, which shows no era.
	unheard bool
	// unproved are the positions whose arcs have certified no time near their supposed one.
	unproved []ring.Position
}

func (c *arcClocks) hear(d *courier.Delivery) *reading {
	result, height := resultOf(d), d.Receipt.Cert.Vote.Height
	r := c.readings[d.Cohort.Arc.Arc]
	if r == nil {
		r = new(reading)
		c.readings[d.Cohort.Arc.Arc] = r
	}
	if cmp.Or(cmp.Compare(d.Cohort.Generation, r.generation), cmp.Compare(height, r.height)) < 0 {
		return r
	}
	c.results++
	if era := txn.EraOf(result); era > r.era {
		r.era, r.eraHeard = era, c.results
	}
	r.generation, r.height, r.time, r.heard = d.Cohort.Generation, height, timeOf(d), c.results
	return r
}

// set corrects an arc's supposed time by its last result.
func (r *reading) set(wall wire.Time) { r.skew = r.time - wall }

// allows reports whether an arc that has certified one time may be taken to have another.
func allows(certified, t wire.Time, lead time.Duration) bool {
	return t <= certified.Add(lead) && t >= certified.Add(-txn.MaxSkew)
}

func (c *arcClocks) date(cohortAt func(ring.Position) *lineage.Proved, positions []ring.Position, wall wire.Time, lead time.Duration) (d date) {
	var eraHeard uint64
	readings := make([]reading, len(positions))
	for i, at := range positions {
		if cohort := cohortAt(at); cohort != nil && c.readings[cohort.Arc.Arc] != nil {
			readings[i] = *c.readings[cohort.Arc.Arc]
		} else if d.unheard = true; cohort != nil && cohort.Epoch == 0 && cohort.Generation == 0 {
			// A later cohort starts at an ending, which runs nothing, so its arc might never void that time.
			readings[i].time = cohort.Start.Time
		}
		d.era, eraHeard = max(d.era, readings[i].era), max(eraHeard, readings[i].eraHeard)
	}
	for i, r := range readings {
		now := wall + r.skew
		// Arcs may have leapt together, so an attempt that names an era must not rest on an older time.
		if !allows(r.time, now, lead) || r.heard < eraHeard {
			d.unproved = append(d.unproved, positions[i])
		}
		if i == 0 || now > d.now {
			d.now, d.latest = now, r.time.Add(lead)
		}
	}
	return d
}

// window is the dates that a call's attempts so far leave for another. Its zero value leaves all.
type window struct {
	set         bool
	from, until wire.Time
	// era is the last that it allows.
	era uint32
}

func (w window) allows(d date, t wire.Time) bool {
	return t <= d.latest && (!w.set || w.from <= t && t <= w.until && d.era <= w.era)
}

// after is the window once an attempt has been dated, with so much lead left.
func (w window) after(d date, lead time.Duration) window {
	next := window{set: true, from: d.now.Add(-txn.MaxLead), until: d.now.Add(lead), era: d.era}
	if d.unheard {
		next.era = math.MaxUint32
	}
	if w.set {
		next.from, next.until = max(w.from, next.from), min(w.until, next.until)
	}
	return next
}
