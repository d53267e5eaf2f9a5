package overlay

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	neighboursPerSide = 48
	guardsPerSide     = 2

	maxEntries = 768 // beyond this, only neighbours and members are taken in
	maxLost    = 160 // neighbours that are down and still called

	arrangeEvery = 30 * time.Second
	keepGuests   = 5 * time.Minute
	keepDown     = time.Minute
	keepLost     = 7 * 24 * time.Hour
)

var sides = [2]int{1, -1}

// span is the positions from first clockwise to last.
type span struct{ first, last ring.Position }

func (s span) contains(p ring.Position) bool { return p-s.first <= s.last-s.first }

func (s span) whole() bool { return s.last+1 == s.first }

// gap is the mean distance between peers, if the span is a full set of neighbours'.
func (s span) gap() uint64 { return uint64(s.last-s.first) / (2 * neighboursPerSide) }

type table struct {
	self *entry
	byID map[wire.Key]*entry
	all  []*entry // every entry but self, oldest first
	ring []*entry // placed entries, clockwise from self, which is first
	hot  []*entry // entries that are looked at in every round

	span     span // where every live peer should be known
	live     int  // live neighbours
	isolated bool // no live peer can be reached directly
	stale    bool // ties need working out again
	arranged time.Duration
	unsaved  bool
}

func newTable(id wire.Key, position ring.Position) table {
	self := &entry{id: id, position: position, placed: true, state: up}
	return table{self: self, byID: map[wire.Key]*entry{id: self}, ring: []*entry{self}}
}

// entryFor finds or makes a peer's entry.
func (o *Overlay) entryFor(id wire.Key) *entry {
	e := o.byID[id]
	if e == nil {
		e = &entry{id: id, since: o.now(), heard: o.now()}
		o.byID[id], o.all, o.stale = e, append(o.all, e), true
	}
	return e
}

// guest keeps a peer's entry for a while, whatever its ties. It is nil if the table is full.
func (o *Overlay) guest(id wire.Key, stay time.Duration) *entry {
	if o.byID[id] == nil && len(o.all) >= maxEntries {
		return nil
	}
	e := o.entryFor(id)
	e.keepUntil = max(e.keepUntil, o.now()+stay)
	return e
}

func (t *table) place(e *entry, position ring.Position) {
	if e == t.self || e.placed && e.position == position {
		return
	}
	if e.placed {
		t.ring = slices.DeleteFunc(t.ring, func(other *entry) bool { return other == e })
	}
	e.position, e.placed = position, true
	t.ring = slices.Insert(t.ring, max(1, t.index(position)), e)
	t.stale, t.unsaved = true, true
}

// index is that of the first entry at or clockwise of p, or len(t.ring).
func (t *table) index(p ring.Position) int {
	origin := t.self.position
	i, _ := slices.BinarySearchFunc(t.ring, p-origin, func(e *entry, offset ring.Position) int {
		return cmp.Compare(e.position-origin, offset)
	})
	return i
}

func (t *table) at(i int) *entry { return t.ring[(i+len(t.ring))%len(t.ring)] }

// nearest visits the placed entries in order of distance from p.
func (t *table) nearest(p ring.Position) iter.Seq[*entry] {
	return func(yield func(*entry) bool) {
		right := t.index(p)
		left := right - 1
		for range t.ring {
			e := t.at(right)
			if other := t.at(left); p.Compare(other.position, e.position) < 0 {
				e = other
				left--
			} else {
				right++
			}
			if !yield(e) {
				return
			}
		}
	}
}

// closest picks the n other peers nearest p that pass a test.
func (t *table) closest(p ring.Position, n int, wanted func(*entry) bool) (found []*entry) {
	for e := range t.nearest(p) {
		if len(found) >= n {
			break
		}
		if e != t.self && wanted(e) {
			found = append(found, e)
		}
	}
	return found
}

// outward visits the other placed entries, going one way round from this peer.
func (t *table) outward(side int) iter.Seq[*entry] {
	return func(yield func(*entry) bool) {
		for i := 1; i < len(t.ring) && yield(t.at(side*i)); i++ {
		}
	}
}

// fits reports whether a peer at p would be a neighbour. Peers that are only rumoured to be alive
// can keep out other rumours, but not a peer that speaks for itself.
func (t *table) fits(p ring.Position, firstHand bool) bool {
	var before, after int
	split := t.index(p)
	for i, e := range t.ring[1:] {
		switch {
		case e.state == down, e.state == unheard && firstHand:
		case i+1 < split:
			before++
		default:
			after++
		}
	}
	return min(before, after) < neighboursPerSide
}

// arrange works out every entry's ties from the positions, and forgets entries that have none.
func (o *Overlay) arrange() {
	for _, e := range o.all {
		e.ties &= member | coordinated
	}
	o.span = span{first: o.tieNeighbours(-1), last: o.tieNeighbours(1)}
	o.live = 0
	everyone := true
	for _, e := range o.ring[1:] {
		if e.state == up && e.has(neighbour) {
			o.live++
		} else if e.state == up {
			everyone = false
		}
	}
	// A peer whose places are all taken takes in no more, so it cannot tell that there are none.
	if everyone && o.live < 2*neighboursPerSide {
		o.span = span{first: o.self.position, last: o.self.position - 1}
	}
	o.isolated = !slices.ContainsFunc(o.all, func(e *entry) bool { return e.state == up && e.reachable() })
	o.tieFingers()
	o.chooseScouts()
	o.forget()

	o.hot = o.hot[:0]
	for _, e := range o.all {
		e.news = e.news && e.has(guard)
		if e.has(guard|coordinated) || e.has(member) && e.state != up || e.calls > 0 {
			o.hot = append(o.hot, e)
		}
		// An isolated peer gets no news, so what it was told of others no longer holds.
		if e.ties != 0 && (e.state == unheard || e.state == up && o.isolated) {
			o.greet(e)
		}
	}
	o.stale, o.arranged = false, o.now()
}

// tieNeighbours walks one side, and returns the position of its farthest live neighbour.
func (o *Overlay) tieNeighbours(side int) (edge ring.Position) {
	var live, public int
	for e := range o.outward(side) {
		e.ties |= neighbour
		if public < guardsPerSide && (e.public || o.self.public) {
			e.ties |= guard
		}
		if e.state != up {
			continue
		}
		if e.public {
			public++
		}
		edge = e.position
		if live++; live == neighboursPerSide {
			break
		}
	}
	return edge
}

func (o *Overlay) forget() {
	now := o.now()
	var lostAt []time.Duration
	for _, e := range o.all {
		if e.state == down && e.wasUp && e.has(neighbour) {
			lostAt = append(lostAt, e.since)
		}
	}
	oldest := now - keepLost
	if o.isolated {
		oldest = 0
	}
	if len(lostAt) > maxLost {
		slices.Sort(lostAt)
		oldest = max(oldest, lostAt[len(lostAt)-maxLost])
	}
	unwanted := func(e *entry) bool {
		switch {
		case e == o.self, e.has(member), e.check != nil:
			return false
		case o.cfg.Trust.Revoked(e.id):
			return true
		case e.keepUntil > now:
			return false
		case e.state == down:
			lost := e.wasUp && e.has(neighbour) && e.since >= oldest
			return !lost && now-e.since > keepDown
		}
		return e.ties == 0
	}
	o.ring = slices.DeleteFunc(o.ring, unwanted)
	o.all = slices.DeleteFunc(o.all, func(e *entry) bool {
		if !unwanted(e) {
			return false
		}
		delete(o.byID, e.id)
		o.unsaved = o.unsaved || e.placed
		return true
	})
}
