package overlay

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A ring that grows faster than its arcs are handed on leaves them far from their coordinators,
// who know only a finger or two there. So a coordinator asks the peers of that region who lives in it.

const (
	maxRegions = 256
	// A region is asked about again after exploreSoon, and less often while nothing is new.
	exploreSoon   = 2 * time.Second
	exploreSeldom = 16 * time.Second
	// exploreFor is how long a caller is told to wait. Peers on an older release never answer.
	exploreFor = 8 * time.Second
	// keepRegion is how long a region outlasts the last call for it, and keepExplored a peer its last mention.
	keepRegion   = 10 * time.Second
	keepExplored = 40 * time.Second
)

// region is the surroundings of a position that the neighbours do not cover.
type region struct {
	centre        ring.Position
	began, wanted time.Duration
	due, wait     time.Duration
	asked         wire.Key
	// witness is the first peer of the region that had nothing to add. It may be lying, so the
	// region is reached only once a second agrees.
	witness        wire.Key
	reached, known bool
}

// Explore keeps the peers nearest p in the table for as long as it is called every few seconds. It
// reports whether Around now lists that many of them, or as many as can be found.
func (o *Overlay) Explore(p ring.Position, peers int) (known bool) {
	radius, unsure := o.radius(p, peers)
	if o.span.whole() || o.span.contains(p) && o.span.contains(p-radius) && o.span.contains(p+radius) {
		return true
	}
	i := slices.IndexFunc(o.regions, func(r *region) bool { return r.centre == p })
	if i < 0 {
		if i = len(o.regions); i == maxRegions {
			return true
		}
		o.regions = append(o.regions, &region{centre: p, began: o.now(), wait: exploreSoon})
	}
	r := o.regions[i]
	r.wanted = o.now()
	r.known = r.known || r.reached && !unsure || o.now()-r.began >= exploreFor
	// A caller that knows the middle of the region has enough to begin with.
	return r.known || o.span.contains(p)
}

// radius is how far from p its nearest live peers lie, and whether any as near has yet to answer.
func (o *Overlay) radius(p ring.Position, peers int) (radius ring.Position, unsure bool) {
	for e := range o.nearest(p) {
		radius, unsure = ring.Position(p.Distance(e.position)), unsure || e.state == unheard
		if e.state == up {
			if peers--; peers <= 0 {
				break
			}
		}
	}
	return radius, unsure
}

func (o *Overlay) explore(now time.Duration) {
	o.regions = slices.DeleteFunc(o.regions, func(r *region) bool { return now-r.wanted > keepRegion })
	for _, r := range o.regions {
		if now < r.due {
			continue
		}
		// A random choice gets round a liar at the next attempt.
		usable := func(e *entry) bool { return e.worthAsking() && (r.reached || e.id != r.witness) }
		if guide := o.pick(r.centre, joinPartners, usable); guide != nil {
			r.asked, r.due, r.wait = guide.id, now+r.wait, min(2*r.wait, exploreSeldom)
			o.host.Send(guide.to(), &wire.Explore{Position: r.centre})
		}
	}
}

func (o *Overlay) onExplore(from host.Sender, m *wire.Explore) {
	reply := &wire.Explored{Position: m.Position}
	limit, usable := maxSurveyed, func(e *entry) bool { return e.state == up && e.contact != nil }
	if !o.span.contains(m.Position) {
		limit, usable = maxDirections, func(e *entry) bool { return e.livePublic() && e.contact != nil }
	}
	for e := range o.nearest(m.Position) {
		if usable(e) {
			if reply.Contacts = append(reply.Contacts, e.contact); len(reply.Contacts) == limit {
				break
			}
		}
	}
	o.host.Send(from.Addr, reply)
}

func (o *Overlay) onExplored(from host.Sender, m *wire.Explored) {
	i := slices.IndexFunc(o.regions, func(r *region) bool { return r.centre == m.Position && r.asked == from.ID })
	if i < 0 || len(m.Contacts) > maxSurveyed {
		return
	}
	r, fruitful := o.regions[i], false
	r.asked = wire.Key{}
	for _, c := range m.Contacts {
		if c == nil || c.Card.Key == o.self.id {
			continue
		}
		unknown := o.byID[c.Card.Key] == nil
		if unknown && len(o.all) >= maxEntries {
			continue
		}
		if (unknown || o.wants(c)) && !o.hearOf(from, c) {
			return // a bad signature costs its sender the rest
		}
		if o.byID[c.Card.Key] != nil {
			o.guest(c.Card.Key, keepExplored)
			fruitful = fruitful || unknown
		}
	}
	if !fruitful {
		if len(m.Contacts) > maxDirections && !r.reached {
			if r.reached = r.witness != (wire.Key{}); !r.reached {
				r.witness, r.due = from.ID, 0
			}
		}
		return
	}
	if r.due, r.wait = o.now()+exploreSoon, exploreSoon; !r.known {
		r.due = 0
	}
}
