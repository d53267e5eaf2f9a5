package overlay

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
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
	// scoutEvery is just short of fingerSilence, so that the answer takes the place of a ping.
	scoutEvery    = fingerSilence - 2*time.Second
	landmarksLast = 3 * scoutEvery
	scoutsAtOnce  = 2
)

// district is a slot and its landmarks.
type district struct {
	slot
	scout           *entry // nil while the slot has no live finger
	due, landmarked time.Duration
	landmarks       []signpost
}

// landmarks keeps the districts.
type landmarks struct {
	*loop
	table     *table
	finder    *finder
	districts []*district
}

func (s slot) spacing() uint64 { return s.step / landmarksPerSlot }

func (s slot) point(i int) ring.Position {
	return s.target - ring.Position(s.step/2) + ring.Position(s.spacing()*uint64(i)+s.spacing()/2)
}

// chooseScouts keeps a district for each wide slot below the top level that the neighbours do not cover.
func (l *landmarks) chooseScouts() {
	kept := 0
	for s := range l.table.slots() {
		covered := l.table.span.contains(s.point(0)) && l.table.span.contains(s.point(landmarksPerSlot-1))
		if s.index < slotsPerLevel || s.step <= landmarkStep*l.table.span.gap() || covered {
			continue
		}
		for kept < len(l.districts) && l.districts[kept].index < s.index {
			l.districts = slices.Delete(l.districts, kept, kept+1)
		}
		if kept == len(l.districts) || l.districts[kept].index != s.index {
			l.districts = slices.Insert(l.districts, kept, &district{slot: s})
		}
		d := l.districts[kept]
		if scout := l.table.filling(s, (*entry).livePublic); scout != d.scout {
			d.scout, d.due = scout, 0
		}
		kept++
	}
	l.districts = slices.Delete(l.districts, kept, len(l.districts))
}

func (l *landmarks) scout(now time.Duration) {
	asked := 0
	for _, d := range l.districts {
		if now < d.due || d.scout == nil || !d.scout.linked || asked == scoutsAtOnce {
			continue
		}
		d.due = now + scoutEvery
		asked++
		m := l.finder.newFind(d.span(), 1)
		m.Public = true
		for i := range landmarksPerSlot {
			m.Points = append(m.Points, d.point(i))
		}
		for _, known := range d.landmarks {
			m.Marks = append(m.Marks, mark(known.position, known.seq, m.Salt))
		}
		l.finder.ask(d.scout.to(), m, func(_ host.Sender, found *wire.Found) { d.update(found, l.now()) })
	}
}

// span has a margin, for the peer nearest an outer point.
func (s slot) span() span {
	reach := ring.Position(s.step/2 + s.spacing())
	return span{s.target - reach, s.target + reach}
}

// update checks no signature, since the client that is given a landmark checks the peer itself.
func (d *district) update(found *wire.Found, now time.Duration) {
	d.landmarked = now
	d.landmarks = slices.DeleteFunc(d.landmarks, func(known signpost) bool { return unmatched(found, known.position, known.seq) })
	for _, c := range found.Contacts {
		named := signpost{Hint: wire.Hint{ID: c.Card.Key, Addr: c.Addr}, position: identity.Position(&c.Card), seq: c.Seq}
		if c.Addr != "" && len(c.Addr) <= maxAddrBytes && d.span().contains(named.position) {
			d.landmarks = append(slices.DeleteFunc(d.landmarks, func(known signpost) bool { return known.ID == named.ID }), named)
		}
	}
	d.landmarks = slices.Delete(d.landmarks, 0, max(0, len(d.landmarks)-landmarksPerSlot))
}

func (e *entry) hint() wire.Hint { return wire.Hint{ID: e.id, Addr: e.addr} }

// signpost is a hint, and where its peer is taken to be.
type signpost struct {
	wire.Hint
	position ring.Position
	seq      uint64
}

// landmarksNear lists the two landmarks nearest p, so that a lying scout cannot fill an answer.
func (l *landmarks) landmarksNear(p ring.Position) (near []signpost) {
	for _, d := range l.districts {
		if p.Distance(d.target) > d.step || l.now()-d.landmarked > landmarksLast {
			continue
		}
		for _, known := range d.landmarks {
			// What this peer knows for itself is not second-guessed.
			if !l.table.span.contains(known.position) && !l.table.isDown(known.ID) {
				near = append(near, known)
			}
		}
	}
	slices.SortStableFunc(near, func(a, b signpost) int { return p.Compare(a.position, b.position) })
	return near[:min(len(near), 2)]
}

func (l *landmarks) nearer(p ring.Position, n int) (hints []wire.Hint) {
	near := l.landmarksNear(p)
	for _, e := range l.table.closest(p, n, (*entry).livePublic) {
		near = append(near, signpost{Hint: e.hint(), position: e.position})
	}
	slices.SortStableFunc(near, func(a, b signpost) int { return p.Compare(a.position, b.position) })
	for _, s := range near {
		if len(hints) < n && !slices.Contains(hints, s.Hint) {
			hints = append(hints, s.Hint)
		}
	}
	return hints
}
