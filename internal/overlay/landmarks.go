package overlay

import (
	"math"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// In a large ring the finer fingers lie further apart than an arc's holders spread, so a lookup
// would need a hop more. More fingers would cost links. Instead each of those fingers names a few
// public peers spread over its slot, which it follows as its own neighbours. These landmarks are
// only passed on to lookups: they never enter the table, and a liar can spoil only its own slot.

const (
	landmarksPerSlot = 8
	// landmarkStep, in gaps between peers, is the widest slot whose finger is near enough by itself.
	landmarkStep = 8
	// scoutEvery is just short of fingerSilence, so that the answer takes the place of a ping. A
	// finger that never answers, as on an older release, is pinged like any other.
	scoutEvery    = fingerSilence - 2*time.Second
	landmarksLast = 3 * scoutEvery
	scoutsAtOnce  = 2
)

// district is a slot and its landmarks.
type district struct {
	slot
	scout           *entry // nil while the slot has no live finger
	due, landmarked time.Duration
	marks           [landmarksPerSlot]uint32
	hints           [landmarksPerSlot]wire.Hint
}

func (s slot) spacing() uint64 { return s.step / landmarksPerSlot }

func (s slot) point(i int) ring.Position {
	return s.target - ring.Position(s.step/2) + ring.Position(s.spacing()*uint64(i)+s.spacing()/2)
}

// chooseScouts keeps a district for each wide slot below the top level that the neighbours do not cover.
func (o *Overlay) chooseScouts() {
	kept := 0
	for s := range o.slots() {
		covered := o.span.contains(s.point(0)) && o.span.contains(s.point(landmarksPerSlot-1))
		if s.index < slotsPerLevel || s.step <= landmarkStep*o.span.gap() || covered {
			continue
		}
		for kept < len(o.districts) && o.districts[kept].index < s.index {
			o.districts = slices.Delete(o.districts, kept, kept+1)
		}
		if kept == len(o.districts) || o.districts[kept].index != s.index {
			o.districts = slices.Insert(o.districts, kept, district{slot: s})
		}
		d := &o.districts[kept]
		if scout := o.filling(s, (*entry).livePublic); scout != d.scout {
			d.scout, d.due = scout, 0
			for i := range d.marks {
				d.marks[i] = math.MaxUint32 // the last scout's landmarks serve until all are replaced
			}
		}
		kept++
	}
	o.districts = slices.Delete(o.districts, kept, len(o.districts))
}

func (o *Overlay) scout(now time.Duration) {
	asked := 0
	for i := 0; i < len(o.districts) && asked < scoutsAtOnce; i++ {
		if d := &o.districts[i]; now >= d.due && d.scout != nil && d.scout.linked {
			d.due = now + scoutEvery
			o.host.Send(d.scout.to(), &wire.Scout{First: d.point(0), Step: d.spacing(), Held: slices.Clone(d.marks[:])})
			asked++
		}
	}
}

func (o *Overlay) onScout(from host.Sender, m *wire.Scout) {
	if len(m.Held) > landmarksPerSlot {
		return
	}
	reply := &wire.Landmarks{First: m.First}
	for i, held := range m.Held {
		landmark, point := wire.Landmark{Point: uint8(i)}, m.First+ring.Position(m.Step*uint64(i))
		if near := o.closest(point, 1, (*entry).livePublic); len(near) > 0 && point.Distance(near[0].position) <= landmarkStep*o.span.gap() {
			landmark.Mark, landmark.Hint = mark(near[0], 0), near[0].hint()
		}
		if landmark.Mark != held {
			reply.Changed = append(reply.Changed, landmark)
		}
	}
	o.host.Send(from.Addr, reply)
}

func (o *Overlay) onLandmarks(from host.Sender, m *wire.Landmarks) {
	i := slices.IndexFunc(o.districts, func(d district) bool { return d.scout != nil && d.scout.id == from.ID && d.point(0) == m.First })
	if i < 0 || len(m.Changed) > landmarksPerSlot {
		return
	}
	d := &o.districts[i]
	d.landmarked = o.now()
	for _, landmark := range m.Changed {
		if landmark.Point < landmarksPerSlot && len(landmark.Hint.Addr) <= maxAddrBytes {
			d.marks[landmark.Point], d.hints[landmark.Point] = landmark.Mark, landmark.Hint
		}
	}
}

func (e *entry) hint() wire.Hint { return wire.Hint{ID: e.id, Addr: e.addr} }

// signpost is a hint, and where its peer is taken to be.
type signpost struct {
	wire.Hint
	position ring.Position
}

// landmarksNear lists the landmarks of the points next to p.
func (o *Overlay) landmarksNear(p ring.Position) (near []signpost) {
	for i := range o.districts {
		d := &o.districts[i]
		if p.Distance(d.target) > d.step || o.now()-d.landmarked > landmarksLast {
			continue
		}
		for j, hint := range d.hints {
			// What this peer knows for itself is not second-guessed.
			if point := d.point(j); hint.Addr != "" && p.Distance(point) < d.spacing() && !o.span.contains(point) && hint.ID != o.self.id && !o.Down(hint.ID) {
				near = append(near, signpost{hint, point})
			}
		}
	}
	return near
}

// Nearer lists up to n other public peers, nearest p first, for the next hop of a lookup. Each is
// live, or else one of the two landmarks next to p.
func (o *Overlay) Nearer(p ring.Position, n int) (hints []wire.Hint) {
	near := o.landmarksNear(p)
	for _, e := range o.closest(p, n, (*entry).livePublic) {
		near = append(near, signpost{e.hint(), e.position})
	}
	slices.SortStableFunc(near, func(a, b signpost) int { return p.Compare(a.position, b.position) })
	for _, s := range near {
		if len(hints) < n && !slices.Contains(hints, s.Hint) {
			hints = append(hints, s.Hint)
		}
	}
	return hints
}
