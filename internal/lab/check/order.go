package check

import (
	"iter"
	"math"
	"slices"
	"time"
)

// instant is a time with room for many requests in each nanosecond.
type instant int64

const (
	instantBits = 10
	// unplaced is the instant of a doubtful request that is taken never to have been applied.
	unplaced = instant(math.MaxInt64)
	// likelyLead is about how long before its answer arrives a request takes effect.
	likelyLead = 150 * time.Millisecond
)

// order gives each request of a history one instant, between its start and its end, that keeps to the
// versions of its keys. An order in which every answer is right proves the history strictly serializable.
//
// Versions leave open where an add goes that returned none, and where a delete does. So the order has
// a lane for each key with those, on which it runs the model, and anneal moves requests until none is wrong.
type order struct {
	points map[*request]*point
	lanes  map[*keyHistory]*lane
	// versioned has the facets whose places among their keys' others are given by versions.
	versioned map[*facet]bool
}

// point is one request's place.
type point struct {
	*request
	at, earliest, latest instant
	// before and after are what versions put just ahead of it and just behind it, for each key.
	before, after [][]*point
	slots         []slot
	visit         uint8
}

// newOrder is nil if versions and real time contradict each other.
func newOrder(h *history, attempts int, seed uint64, keys ...*keyHistory) *order {
	o := &order{points: map[*request]*point{}, lanes: map[*keyHistory]*lane{}, versioned: map[*facet]bool{}}
	var points []*point
	pointOf := func(f *facet) *point {
		if o.points[f.request] == nil {
			o.points[f.request] = newPoint(f.request)
			points = append(points, o.points[f.request])
		}
		return o.points[f.request]
	}
	var lanes []*lane
	for _, k := range keys {
		if !k.needsLane() && !k.shared() {
			continue
		}
		levels, implied := h.levels(k), map[*facet]bool{}
		var earlier []*point
		for _, level := range levels {
			var later []*point
			for _, f := range distinct(level, implied) {
				later, o.versioned[f] = append(later, pointOf(f)), true
			}
			follow(earlier, later)
			earlier = later
		}
		if k.needsLane() {
			o.lanes[k] = &lane{key: k}
			lanes = append(lanes, o.lanes[k])
			for _, f := range k.constraints() {
				if !implied[f] {
					o.lanes[k].add(f, pointOf(f))
				}
			}
		}
	}
	if !spread(points) {
		return nil
	}
	for _, l := range lanes {
		l.arrange()
	}
	anneal(lanes, attempts, seed)
	return o
}

func newPoint(r *request) *point {
	p := &point{request: r, at: unplaced, earliest: instant(r.start) << instantBits, latest: unplaced - 1}
	if r.fate != doubtful {
		p.latest = instant(r.end+1)<<instantBits - 1
		p.at = instant(r.end-min(likelyLead, (r.end-r.start)/2)) << instantBits
	}
	return p
}

func follow(earlier, later []*point) {
	for _, p := range earlier {
		p.after = append(p.after, later)
	}
	for _, p := range later {
		p.before = append(p.before, earlier)
	}
}

// distinct leaves out the reads of one key that fit wherever two others with the same answer do: the
// first to end and the last to start. It notes them in implied.
func distinct(level []*facet, implied map[*facet]bool) []*facet {
	var first, last *facet
	for _, f := range level {
		if !f.plainRead() || first != nil && !f.agrees(first) {
			continue
		}
		implied[f] = true
		if first == nil || f.end < first.end {
			first = f
		}
		if last == nil || f.start > last.start {
			last = f
		}
	}
	delete(implied, first)
	delete(implied, last)
	return slices.DeleteFunc(level, func(f *facet) bool { return implied[f] })
}

func (f *facet) plainRead() bool {
	return len(f.facets) == 1 && len(f.checks) == 0 && len(f.results) == 1 && !f.changes
}

func (f *facet) agrees(other *facet) bool {
	return sameResult(*f.results[0], *other.results[0])
}

// spread narrows each point's range to leave room for those ahead and behind, and puts it in order
// with them. It is false if there is no room.
func spread(points []*point) bool {
	const entered, left = 1, 2
	var sorted []*point
	var visit func(p *point) bool
	visit = func(p *point) bool {
		if p.visit != 0 {
			return p.visit == left
		}
		p.visit = entered
		for q := range each(p.before) {
			if !visit(q) {
				return false
			}
			p.earliest = max(p.earliest, q.earliest+1)
		}
		p.visit, sorted = left, append(sorted, p)
		return true
	}
	for _, p := range points {
		if !visit(p) {
			return false
		}
	}
	for _, p := range slices.Backward(sorted) {
		for q := range each(p.after) {
			p.latest, p.at = min(p.latest, q.latest-1), min(p.at, q.at-1-(q.at-q.earliest)/64)
		}
		if p.at = max(p.at, p.earliest); p.earliest > p.latest {
			return false
		}
	}
	return true
}

func each(levels [][]*point) iter.Seq[*point] {
	return func(yield func(*point) bool) {
		for _, level := range levels {
			for _, p := range level {
				if !yield(p) {
					return
				}
			}
		}
	}
}

// ordersAlone reports whether an order of one key's requests was found that gives all its answers.
func (h *history) ordersAlone(k *keyHistory, attempts int) bool {
	if !k.needsLane() {
		return false
	}
	o := newOrder(h, attempts, 1, k)
	return o != nil && o.lanes[k].wrong() == nil
}
