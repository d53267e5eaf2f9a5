package overlay

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// A search asks again at once after news, and then less often, down to every askSeldom.
	askSeldom   = 8 * time.Second
	slowingAsks = 3
	// Guides are drawn at random, which gets round a liar at the next attempt: from the nearest
	// few on the way to a place, and from more if those are of no use, and once there.
	nearGuides    = 3
	settledGuides = 24

	maxSearches = 256
	// spareNearby are kept beyond those that a caller of Explore wants, since some may not offer.
	spareNearby = 16
	// exploreFor is how long a caller is told to wait, and keepRegion how long its search outlasts its last call.
	exploreFor = 8 * time.Second
	keepRegion = 10 * time.Second

	maxKnockWait = time.Minute
)

// search brings the live peers nearest a position into the table, by asking the nearest known so
// far. Joining, repairing the neighbours, exploring a far arc and finding a finger are all searches.
type search struct {
	centre ring.Position
	// count is how many peers it wants. A search for one wants a public one, and ends once it has
	// one within enough, or has been told of none nearer.
	count  int
	enough uint64

	began, until, due time.Duration
	// fruitless counts the latest answers that added nothing. One may be a liar's, or from a guide
	// that is behind too, so a search slows down only step by step.
	fruitless int
	// witness is the first guide near the centre that had nothing to add. It may be lying, so the
	// search is settled only once a second agrees, or if there is no other.
	witness wire.Key
	settled bool
	// known is what Explore last said.
	known bool
	// clockwise is the side that the last guide was on.
	clockwise bool
}

func (s *search) single() bool { return s.count == 1 }

// searcher runs the searches.
type searcher struct {
	*loop
	table    *table
	finder   *finder
	contacts *contacts
	upkeep   *upkeep

	neighbours search
	others     []*search
	doors      []door
}

// door is one of the addresses to join through.
type door struct {
	due, wait time.Duration
	answered  bool
	// owner last answered there. Naming it lets the next question use the same link.
	owner wire.Key
}

func (r *searcher) step(now time.Duration) {
	r.others = slices.DeleteFunc(r.others, func(s *search) bool { return now > s.until })
	r.knock(now)
	r.advance(&r.neighbours, now)
	for _, s := range r.others {
		r.advance(s, now)
	}
}

// hasten has the neighbours compared soon, since many may have changed.
func (r *searcher) hasten(now time.Duration) {
	r.neighbours.due, r.neighbours.fruitless = min(r.neighbours.due, now+minRetry), 0
}

// start returns the search of a position, or nil if there are too many.
func (r *searcher) start(centre ring.Position, count int) *search {
	if i := slices.IndexFunc(r.others, func(s *search) bool { return s.centre == centre && s.count == count }); i >= 0 {
		return r.others[i]
	}
	if len(r.others) == maxSearches {
		return nil
	}
	s := &search{centre: centre, count: count, began: r.now(), until: r.now() + exploreFor}
	r.others = append(r.others, s)
	return s
}

func (r *searcher) explore(p ring.Position, peers int) (known bool) {
	t := r.table
	near, unsure := t.around(p, peers)
	if t.span.whole() || t.span.contains(p) && t.span.contains(near.first) && t.span.contains(near.last) && !near.whole() {
		return true
	}
	s := r.start(p, peers+spareNearby)
	if s == nil {
		return true
	}
	s.until = r.now() + keepRegion
	s.known = s.known || s.settled && !unsure || r.now()-s.began >= exploreFor
	// A caller that knows the middle of the region has enough to begin with.
	return s.known || t.span.contains(p)
}

// tieNearby keeps the peers that the searches for several have found.
func (r *searcher) tieNearby() {
	for _, s := range r.others {
		if !s.single() {
			within, _ := r.table.around(s.centre, s.count)
			for e := range r.table.within(s.centre, within) {
				e.ties |= nearby
			}
		}
	}
}

func (r *searcher) advance(s *search, now time.Duration) {
	if now < s.due {
		return
	}
	guide := r.guide(s)
	if guide == nil {
		return
	}
	wait := askSeldom >> (slowingAsks - s.fruitless)
	if !s.settled || s == &r.neighbours && r.table.lacksContacts() {
		wait = minRetry
	}
	s.due = now + wait
	r.ask(s, guide.to(), nil)
}

func (r *searcher) guide(s *search) *entry {
	t := r.table
	switch {
	case s.single():
		return t.pick(s.centre, nearGuides, (*entry).livePublic)
	case !s.settled:
		guide := t.pick(s.centre, nearGuides<<s.fruitless, func(e *entry) bool { return e.worthAsking() && e.id != s.witness })
		s.settled = guide == nil && s.witness != wire.Key{}
		return guide
	case t.span.whole():
		return t.pick(s.centre, settledGuides, (*entry).worthAsking)
	}
	// Only a guide on the same side knows the farthest peers, so the sides take turns.
	s.clockwise = !s.clockwise
	return t.pick(s.centre, settledGuides/2, func(e *entry) bool { return e.worthAsking() && (int64(e.position-s.centre) > 0) == s.clockwise })
}

// knock tries each joining address until it has answered, since the others may lead only to peers
// that are as lost as this one. It goes on while this peer is isolated, or knows so few that they
// may all be liars. One that has just lost some of many finds others through the rest.
func (r *searcher) knock(now time.Duration) {
	knowsFew := r.table.span.whole() && (r.table.live < neighboursPerSide/2 || !r.upkeep.rationed())
	for i := range r.doors {
		d := &r.doors[i]
		if now < d.due || d.answered && !r.table.isolated && !knowsFew {
			continue
		}
		longest := maxKnockWait
		if r.table.isolated {
			longest = minRetry
		}
		if !d.answered && d.wait >= longest { // a question that names nobody takes a connection, and those that a cut holds up all open as it heals
			d.owner = wire.Key{}
		}
		d.wait = min(max(2*d.wait, roundEvery), longest)
		d.due, d.answered = now+d.wait, false
		r.ask(&r.neighbours, host.Addr{ID: d.owner, Dial: r.cfg.Join[i]}, func(from wire.Key) { d.answered, d.owner = true, from })
	}
}

func (r *searcher) ask(s *search, to host.Addr, answered func(from wire.Key)) {
	t := r.table
	var m *wire.Find
	switch {
	case s == &r.neighbours:
		m = r.finder.newFind(t.span, everyone, s.centre)
	case s.single():
		m = r.finder.newFind(t.nearerThan(s.centre, to.ID), 2, s.centre)
		m.Public = true
	default:
		within, _ := t.around(s.centre, s.count)
		m = r.finder.newFind(within, everyone, s.centre)
	}
	if !s.single() {
		for e := range t.within(s.centre, span{m.First, m.Last}) {
			// One that is still being greeted need not be named again.
			if (e.state == up || e.state == unheard && e.contact != nil) && len(m.Marks) < maxMarks {
				m.Marks = append(m.Marks, mark(e.position, e.seq(), m.Salt))
			}
		}
	}
	r.finder.ask(to, m, func(from host.Sender, found *wire.Found) {
		if answered != nil {
			answered(from.ID)
		}
		if s.single() {
			r.closeIn(s, from, found)
		} else {
			r.absorb(s, m, from, found)
		}
	})
}

func (r *searcher) absorb(s *search, asked *wire.Find, from host.Sender, found *wire.Found) {
	t, theirs, fruitful := r.table, span{found.First, found.Last}, false
	teller := t.byID[from.ID]
	s.fruitless = min(s.fruitless+1, slowingAsks)
	for _, c := range found.Contacts {
		unknown := t.byID[c.Card.Key] == nil
		if !r.contacts.wants(c) && (!unknown || s == &r.neighbours || !span{asked.First, asked.Last}.contains(identity.Position(&c.Card))) {
			continue
		}
		if !r.contacts.hearOf(from, c) {
			break // a bad signature costs its sender the rest
		}
		s.fruitless, fruitful = 0, fruitful || unknown
		if e := t.byID[c.Card.Key]; e != nil && teller != nil && e.state == down && r.upkeep.byHearsay(e) {
			r.upkeep.hearsay(e, teller, true)
			s.due = min(s.due, r.now()+time.Second)
		}
	}
	switch {
	case fruitful:
		s.due = 0
	case s.settled || !theirs.contains(s.centre) || from.ID == s.witness:
	case s.witness == wire.Key{}:
		s.witness, s.due = from.ID, 0
	default:
		s.settled = true
	}
	if teller == nil {
		return
	}
	for e := range t.within(s.centre, span{asked.First, asked.Last}) {
		gone := unmatched(found, e.position, e.seq())
		switch {
		case !theirs.contains(e.position):
		case r.upkeep.byHearsay(e):
			_, named := slices.BinarySearch(asked.Marks, mark(e.position, e.seq(), asked.Salt))
			if named && r.upkeep.hearsay(e, teller, !gone) {
				s.fruitless, s.due = 0, min(s.due, r.now()+time.Second)
			}
		case gone:
			r.upkeep.doubt(e, teller)
		}
	}
}

// closeIn moves a search for one peer on to a nearer guide, or ends it.
func (r *searcher) closeIn(s *search, from host.Sender, found *wire.Found) {
	for _, c := range found.Contacts {
		r.contacts.hearOf(from, c)
		e := r.table.byID[c.Card.Key]
		if e == nil {
			break
		}
		e.keepUntil = r.now() + keepGuests // or each search of an empty slot would check it again
		if e.worthAsking() {
			break
		}
	}
	best := r.table.pick(s.centre, 1, (*entry).worthAsking)
	if best == nil || best.id == from.ID || s.centre.Distance(best.position) <= s.enough || r.now() > s.until {
		s.until = 0
		return
	}
	s.due = r.now() + minRetry
	r.ask(s, best.to(), nil)
}
