package check

import (
	"math"
	"math/rand/v2"
	"slices"
	"sort"

	"github.com/lanternfield/ringcohort/internal/lab/scenario"
)

const (
	// A lane gets a few attempts, or many. It gets the fewest if its failure would only lessen the coverage.
	fewAttempts, manyAttempts, busyAttempts = 20, 2000, 3
	// None begins once the lane has had this many moves.
	laneMoves = 3_000_000
	// An attempt ends after so many moves that leave no fewer stretches wrong than there have been.
	stallMoves, stallMovesPerSlot = 2000, 20
	// candidates is the most moves that one is chosen from.
	candidates = 16
	// farthest is how many slots away a move looks for an add.
	farthest = 512
)

// temperatures are the mean rise in cost that a move may have. Attempts take them in turn.
var temperatures = []float64{0.2, 0.25, 0.35, 0.5, 0.7}

// annealer is a local search for an order with no wrong answer. It takes a stretch that is wrong,
// moves one request into it or out of it, and keeps the move if that helps, or now and then if it does
// not. A depth-first search fails here: many sets of adds come to one balance, and a bad choice among
// them shows only hundreds of requests later.
type annealer struct {
	random      *rand.Rand
	temperature float64
	// wrong has every anchor with a cost, of which there are wrongs, and some that have lost theirs.
	wrong  []*mark
	wrongs int
	// origins has where the points were that this attempt has moved.
	origins map[*point]instant
	// moved and stale are what the move in hand has changed.
	moved []moved
	stale []*mark
	costs []wrongness
	moves int
}

type moved struct {
	*point
	from instant
}

// anneal takes the lanes in from the least busy, whose answers leave the fewest orders open. One that
// it cannot put right is left out, so that the others stay right.
func anneal(lanes []*lane, attempts int, seed uint64) {
	a := &annealer{random: rand.New(rand.NewPCG(seed, 1)), origins: map[*point]instant{}}
	slices.SortStableFunc(lanes, func(a, b *lane) int { return len(a.slots) - len(b.slots) })
	for _, l := range lanes {
		tries := attempts
		if len(lanes) > 1 && l.busy() {
			tries = busyAttempts
		}
		if len(lanes) == 1 {
			if a.sweep(l, false); !l.solved {
				a.sweep(l, true)
			}
		}
		for i, limit := 0, a.moves+laneMoves; i < tries && a.moves < limit && !l.solved; i++ {
			a.temperature = temperatures[i%len(temperatures)]
			a.attempt(l)
		}
		if len(lanes) > 1 && !l.solved { // a sweep leaves its anchors little room to suit later lanes, so it comes last
			a.sweep(l, false)
		}
	}
}

// sweep makes an attempt from a guess at the whole of a busy counter's order.
func (a *annealer) sweep(l *lane, frugal bool) {
	if !l.busy() || l.key.Kind != scenario.Counter {
		return
	}
	a.moved, a.temperature = a.moved[:0], temperatures[0]
	newSweep(l, frugal).run(a.push)
	for _, m := range a.stale {
		a.setCost(m, m.weigh())
	}
	a.keep()
	a.freshen()
	a.attempt(l)
}

// keep notes how to undo the move in hand, should the attempt fail.
func (a *annealer) keep() {
	for _, step := range a.moved {
		if _, noted := a.origins[step.point]; !noted {
			a.origins[step.point] = step.from
		}
	}
}

func (a *annealer) attempt(l *lane) {
	l.solved = true
	for _, n := range l.slots {
		if n.anchor {
			a.setCost(n.mark, n.weigh())
		}
	}
	for fewest, stalled := a.wrongs, 0; a.wrongs > 0 && stalled < stallMoves+stallMovesPerSlot*len(l.slots); stalled++ {
		m := a.pickWrong()
		a.moves++
		p, to := a.propose(m)
		a.try(p, to, m.lane)
		if a.wrongs < fewest {
			fewest, stalled = a.wrongs, 0
		}
	}
	if a.wrongs > 0 {
		l.solved = false
		for p, at := range a.origins {
			a.place(p, at)
		}
		a.freshen()
	}
	for _, m := range a.wrong {
		m.wrongness, m.listed = wrongness{}, false
	}
	a.wrong, a.wrongs, a.origins = a.wrong[:0], 0, map[*point]instant{}
}

func (a *annealer) pickWrong() *mark {
	for {
		i := a.random.IntN(len(a.wrong))
		m := a.wrong[i]
		if m.cost > 0 {
			return m
		}
		m.listed, a.wrong[i] = false, a.wrong[len(a.wrong)-1]
		a.wrong = a.wrong[:len(a.wrong)-1]
	}
}

func (a *annealer) setCost(anchor *mark, w wrongness) {
	if anchor.cost > 0 {
		a.wrongs--
	}
	if w.cost > 0 {
		a.wrongs++
	}
	anchor.wrongness = w
	if anchor.cost > 0 && !anchor.listed {
		anchor.listed, a.wrong = true, append(a.wrong, anchor)
	}
}

// propose picks a request near a wrong stretch, and a new instant for it. Of several, it prefers the
// one that leaves the balance nearest to right.
func (a *annealer) propose(anchor *mark) (*point, instant) {
	before, own := anchor.stretch()
	best, to, change := a.candidate(anchor.lane, before, own)
	for tries := a.near(candidates); tries > 0 && anchor.short != 0; tries-- {
		p, at, by := a.candidate(anchor.lane, before, own)
		if abs(anchor.short-by) < abs(anchor.short-change) {
			best, to, change = p, at, by
		}
	}
	return best, to
}

func abs(n int64) int64 { return max(n, -n) }

// candidate is a move into the stretch between two places, or out of it, and what that adds to it.
func (a *annealer) candidate(l *lane, before, own int) (_ *point, _ instant, change int64) {
	last := len(l.slots) - 2
	from, to := -unplaced, min(l.slots[own].at, l.slots[last].at+instant(likelyLead)<<instantBits)
	if before >= 0 {
		from = l.slots[before].at
	}
	inside := func(at instant) int64 {
		if from < at && at < to {
			return 1
		}
		return 0
	}
	var n slot
	switch choice := a.random.IntN(8); {
	case choice == 0 && len(l.doubtful) > 0 && l.doubtful[0].point.earliest < to:
		started := sort.Search(len(l.doubtful), func(i int) bool { return l.doubtful[i].point.earliest >= to })
		m := l.doubtful[started-1-a.near(started)]
		n = slot{at: m.point.at, delta: m.facet.delta, mark: m}
	case choice < 4:
		first := max(before, 0)
		n = l.slots[first+a.random.IntN(min(own, last)+1-first)]
		at := a.elsewhere(n.point)
		if n.anchor {
			return n.point, at, 0
		}
		return n.point, at, n.delta * (inside(at) - 1)
	case choice < 6 && before > 0:
		n = l.slots[before-a.near(min(before+1, farthest))]
	default:
		n = l.slots[min(own+a.near(farthest), last)]
	}
	low, high := max(from+1, n.point.earliest), min(to-1, n.point.latest)
	if n.anchor || low > high {
		return n.point, a.elsewhere(n.point), 0
	}
	return n.point, a.toward(min(max(n.at, low), high), a.between(low, high)), n.delta * (1 - inside(n.at))
}

// toward goes all the way from one instant to another, or a small part of it, since a long move upsets
// the request's other keys.
func (a *annealer) toward(from, to instant) instant {
	return from + (to-from)/(1<<(2*a.random.IntN(3)))
}

// near draws from 0 to below n, and each power of two is about as likely.
func (a *annealer) near(n int) int {
	return min(n, int(math.Pow(float64(n+1), a.random.Float64()))) - 1
}

func (a *annealer) between(from, to instant) instant {
	return from + instant(a.random.Int64N(int64(to-from)+1))
}

// elsewhere is any instant that a request can have, and most often one near its own.
func (a *annealer) elsewhere(p *point) instant {
	latest := p.latest
	if p.fate == doubtful {
		if p.at == unplaced || a.random.IntN(2) == 0 {
			return unplaced
		}
		latest = p.at + (p.at - p.earliest) + instant(likelyLead)<<instantBits
	}
	return a.toward(p.at, a.between(p.earliest, latest))
}

// try keeps a move by the Metropolis rule.
func (a *annealer) try(p *point, to instant, focus *lane) {
	a.moved, a.costs = a.moved[:0], a.costs[:0]
	a.push(p, to)
	var rise float64
	for _, m := range a.stale {
		a.costs = append(a.costs, m.weigh())
		// A busier lane has more ways to put itself right.
		rise += (a.costs[len(a.costs)-1].cost - m.cost) * math.Sqrt(float64(len(focus.slots))/float64(len(m.lane.slots)))
	}
	if rise <= a.temperature*a.random.ExpFloat64() {
		for i, m := range a.stale {
			a.setCost(m, a.costs[i])
		}
		a.keep()
	} else {
		for _, step := range slices.Backward(a.moved) {
			a.place(step.point, step.from)
		}
	}
	a.freshen()
}

func (a *annealer) freshen() {
	for _, m := range a.stale {
		m.stale = false
	}
	a.stale = a.stale[:0]
}

// push moves a point, and first those that versions do not let it pass.
func (a *annealer) push(p *point, to instant) {
	for q := range each(p.after) {
		if q.at <= to {
			a.push(q, a.between(to+1, to+1+(q.latest-to-1)/16))
		}
	}
	for q := range each(p.before) {
		if q.at >= to {
			a.push(q, a.between(to-1-(to-1-q.earliest)/16, to-1))
		}
	}
	a.moved = append(a.moved, moved{p, p.at})
	a.place(p, to)
}

func (a *annealer) place(p *point, to instant) {
	for _, n := range p.slots {
		l := n.lane
		was, will := l.find(p, p.at), l.find(p, to)
		switch n.at = to; {
		case p.at == to:
		case p.at == unplaced:
			l.slots = slices.Insert(l.slots, will, n)
			a.touch(l.anchorFrom(will))
		case to == unplaced:
			l.slots = slices.Delete(l.slots, was, was+1)
			a.touch(l.anchorFrom(was))
		case will == was || will == was+1:
			l.slots[was] = n
		default:
			a.touch(l.anchorFrom(was + 1))
			a.touch(l.anchorFrom(will))
			if will > was {
				will--
				copy(l.slots[was:], l.slots[was+1:will+1])
			} else {
				copy(l.slots[will+1:], l.slots[will:was])
			}
			l.slots[will] = n
			a.touch(l.anchorFrom(will))
		}
	}
	p.at = to
}

// touch notes that an anchor's stretch must be weighed again.
func (a *annealer) touch(anchor *mark) {
	if !anchor.stale && anchor.lane.solved {
		anchor.stale, a.stale = true, append(a.stale, anchor)
	}
}
