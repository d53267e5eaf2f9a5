package overlay

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	neighboursPerSide = 48
	guardsPerSide     = 2

	maxEntries = 768 // beyond this, a guest takes another's place
	maxLost    = 160 // neighbours that are down and still called

	arrangeEvery = 30 * time.Second
	keepGuests   = 5 * time.Minute
	keepDown     = time.Minute
	keepLost     = 7 * 24 * time.Hour
)

var sides = [2]int{1, -1}

// span is the positions from first clockwise to last.
type span struct{ first, last ring.Position }

func spanOf(centre ring.Position, radius uint64) span {
	radius = min(radius, 1<<63-1)
	return span{centre - ring.Position(radius), centre + ring.Position(radius)}
}

func (s span) contains(p ring.Position) bool { return p-s.first <= s.last-s.first }

func (s span) whole() bool { return s.last+1 == s.first }

// gap is the mean distance between peers, if the span is a full set of neighbours'.
func (s span) gap() uint64 { return uint64(s.last-s.first) / (2 * neighboursPerSide) }

// table is the peers that this one knows, and why it keeps each.
type table struct {
	*loop
	watches []watch
	self    *entry
	byID    map[wire.Key]*entry
	all     []*entry // every entry but self, oldest first
	ring    []*entry // placed entries, clockwise from self, which is first
	hot     []*entry // entries that are looked at in every round
	// relayed has the addresses that have been worked out since the table was arranged.
	relayed map[*entry]string

	span     span // where every live peer should be known
	live     int  // live neighbours
	guides   int  // those of them that can be dialled
	isolated bool // no live peer can be reached directly
	stale    bool // ties need working out again
	arranged time.Duration
	unsaved  bool
}

func newTable(l *loop) *table {
	self := &entry{id: l.cfg.Card.Key, position: identity.Position(&l.cfg.Card), placed: true, state: up, wasUp: true, since: l.now()}
	return &table{loop: l, self: self, byID: map[wire.Key]*entry{self.id: self}, ring: []*entry{self}, relayed: map[*entry]string{}}
}

// entryFor finds or makes a peer's entry.
func (t *table) entryFor(id wire.Key) *entry {
	e := t.byID[id]
	if e == nil {
		e = &entry{id: id, since: t.now(), heard: t.now()}
		t.byID[id], t.all, t.stale = e, append(t.all, e), true
	}
	return e
}

// guest keeps a peer's entry for a while, whatever its ties. It is nil if the table is full of
// peers that are needed.
func (t *table) guest(id, sponsor wire.Key, stay time.Duration) *entry {
	e := t.byID[id]
	if e == nil {
		if len(t.all) >= maxEntries && !t.evict() {
			return nil
		}
		e = t.entryFor(id)
		e.sponsor = binary.BigEndian.Uint32(sponsor[:])
	}
	e.keepUntil = max(e.keepUntil, t.now()+stay)
	return e
}

// evict drops the newest guest of whoever has brought the most, so that a flood pushes out only itself.
func (t *table) evict() bool {
	var victim *entry
	counts, most := map[uint32]int{}, 0
	for _, e := range t.all {
		if e.ties == 0 && e.check == nil {
			counts[e.sponsor]++
			if counts[e.sponsor] >= most {
				victim, most = e, counts[e.sponsor]
			}
		}
	}
	t.remove(func(e *entry) bool { return e == victim })
	return victim != nil
}

func (t *table) remove(unwanted func(*entry) bool) {
	t.ring = slices.DeleteFunc(t.ring, unwanted)
	t.all = slices.DeleteFunc(t.all, func(e *entry) bool {
		if !unwanted(e) {
			return false
		}
		delete(t.byID, e.id)
		t.unsaved = t.unsaved || e.placed
		return true
	})
}

func (t *table) isDown(id wire.Key) bool {
	e := t.byID[id]
	return e != nil && e.state == down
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

// pick draws one of the n peers nearest p that pass a test, or nil.
func (t *table) pick(p ring.Position, n int, wanted func(*entry) bool) *entry {
	pool := t.closest(p, n, wanted)
	if len(pool) == 0 {
		return nil
	}
	return pool[t.host.Rand().IntN(len(pool))]
}

// within visits the other placed entries of a span, nearest p first.
func (t *table) within(p ring.Position, s span) iter.Seq[*entry] {
	return func(yield func(*entry) bool) {
		for e := range t.nearest(p) {
			if e != t.self && s.contains(e.position) && !yield(e) {
				return
			}
		}
	}
}

// around is the span that holds the n live peers nearest p, or the whole ring if fewer are known.
// It also reports whether any peer there has yet to answer.
func (t *table) around(p ring.Position, n int) (s span, unsure bool) {
	for e := range t.nearest(p) {
		unsure = unsure || e.state == unheard
		if e.state == up {
			n--
		}
		if n <= 0 {
			return spanOf(p, p.Distance(e.position)), unsure
		}
	}
	return span{p, p - 1}, unsure
}

// nearerThan is the span of the positions that are nearer p than a known peer.
func (t *table) nearerThan(p ring.Position, id wire.Key) span {
	return spanOf(p, max(p.Distance(t.byID[id].position), 1)-1)
}

// lacksContacts reports whether a live neighbour is known only from the disk or a cohort.
func (t *table) lacksContacts() bool {
	return slices.ContainsFunc(t.all, func(e *entry) bool { return e.has(neighbour) && e.state == up && e.contact == nil })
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

// retie starts to work out every entry's ties afresh, with the neighbours'.
func (t *table) retie() {
	for _, e := range t.all {
		e.ties &= member | coordinated
	}
	t.span = span{first: t.tieNeighbours(-1), last: t.tieNeighbours(1)}
	t.live, t.guides = 0, 0
	complete := true
	for _, e := range t.ring[1:] {
		if e.state == up && e.has(neighbour) {
			t.live++
			if e.dialable() {
				t.guides++
			}
		} else if e.state == up {
			complete = false
		}
	}
	// A peer whose places are all taken takes in no more, so it cannot tell that there are none.
	if complete && t.live < 2*neighboursPerSide {
		t.span = span{first: t.self.position, last: t.self.position - 1}
	}
	t.isolated = !slices.ContainsFunc(t.all, func(e *entry) bool { return e.state == up && e.reachable() })
}

// settle forgets the entries that have been given no ties, and lists those to watch closely.
func (t *table) settle() {
	t.forget()
	clear(t.relayed)
	t.hot = t.hot[:0]
	for _, e := range t.all {
		e.news = e.news && e.has(guard)
		if e.ties == 0 && !e.wasUp {
			e.calls = 0
		}
		if e.has(guard|coordinated) || e.has(member) && e.state != up || e.calls > 0 {
			t.hot = append(t.hot, e)
		}
	}
	t.stale, t.arranged = false, t.now()
}

// tieNeighbours walks one side, and returns the position of its farthest live neighbour.
func (t *table) tieNeighbours(side int) (edge ring.Position) {
	var live, public int
	for e := range t.outward(side) {
		e.ties |= neighbour
		if public < guardsPerSide && (e.public || t.self.public) {
			e.ties |= guard
		}
		if e.state != up {
			continue
		}
		if e.public {
			public++
		}
		edge = e.position
		live++
		if live == neighboursPerSide {
			break
		}
	}
	return edge
}

func (t *table) forget() {
	now := t.now()
	var lostAt []time.Duration
	for _, e := range t.all {
		if e.state == down && e.wasUp && e.has(neighbour) {
			lostAt = append(lostAt, e.since)
		}
	}
	oldest := now - keepLost
	if t.isolated {
		oldest = 0
	}
	if len(lostAt) > maxLost {
		slices.Sort(lostAt)
		oldest = max(oldest, lostAt[len(lostAt)-maxLost])
	}
	unwanted := func(e *entry) bool {
		switch {
		case e == t.self, e.has(member), e.check != nil:
			return false
		case t.cfg.Trust.Revoked(e.id):
			return true
		case e.keepUntil > now:
			return false
		case e.state == down:
			lost := e.wasUp && e.has(neighbour) && e.since >= oldest
			return !lost && now-e.since > keepDown
		}
		return e.ties == 0
	}
	t.remove(unwanted)
}
