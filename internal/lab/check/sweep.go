package check

import (
	"cmp"
	"math"
	"slices"
)

const (
	// Versions closer than this are taken to have no adds between them, if their balances need none.
	nearVersions = 1 << 10
	// sweepsPerGate bounds how often a sweep goes back, and retriesAtGate how often for one gate.
	sweepsPerGate, retriesAtGate = 4, 12
	// widestSums bounds the table of one choice of adds.
	widestSums = 1 << 14
)

// sweep guesses an order for a busy counter, which the annealer cannot put right one move at a time. It goes through the
// balances in order of version. Before each it puts the adds that must be there by real time, and then the cheapest set of others
// that makes the balance right. An add costs more the longer it could still wait, so the most choice is left for later balances.
// Where no set fits, the adds that were taken early cost more, and it goes back to the first of them.
//
// It proves nothing. The annealer mends what it leaves wrong, and a replay judges the result.
type sweep struct {
	gates []*gate
	// adds is in order of earliest.
	adds []*movable
}

// movable is a slot with the instants that it may have.
type movable struct {
	slot
	earliest, latest instant
	placed           bool
	weight           float64
}

// gate is anchors with no add between them. The adds just before it must come to gap, and there must be one if it moved.
type gate struct {
	anchors []*movable
	gap     int64
	moved   bool
	// tight is set if its versions leave room for few adds before it.
	tight bool
	// An add must precede it if its latest is below earliest, and cannot if its earliest is above latest.
	earliest, latest instant
	reached          sweepState
	taken            []*movable
}

// sweepState has the instant reached, how many adds have begun, and those of them that are not placed.
type sweepState struct {
	now   instant
	begun int
	open  []*movable
}

// newSweep, if it is frugal, puts as few adds as it can between versions that are close, since each needs one of its own.
func newSweep(l *lane, frugal bool) *sweep {
	s := &sweep{}
	slots := slices.Clone(l.slots[:len(l.slots)-1])
	for _, m := range l.doubtful {
		if m.point.at == unplaced {
			slots = append(slots, m.slot())
		}
	}
	var last state
	for _, n := range slots {
		m := &movable{slot: n, weight: 1}
		if m.earliest, m.latest = n.point.leeway(l); n.plain {
			s.adds = append(s.adds, m)
		}
		if !n.anchor {
			continue
		}
		gap, moved := n.state.number-n.delta-last.number, !n.facet.changes && n.state.version != last.version
		if near := n.state.version-last.version <= nearVersions; len(s.gates) == 0 || gap != 0 || moved || !near {
			s.gates = append(s.gates, &gate{gap: gap, moved: moved, tight: frugal && near, earliest: -unplaced, latest: unplaced})
		}
		g := s.gates[len(s.gates)-1]
		g.anchors, g.earliest, g.latest, last = append(g.anchors, m), max(g.earliest, m.earliest), min(g.latest, m.latest), n.state
	}
	for i := len(s.gates) - 2; i >= 0; i-- {
		g, next := s.gates[i], s.gates[i+1]
		if g.latest = min(g.latest, next.latest); next.tight {
			g.earliest = max(g.earliest, min(next.earliest, g.latest))
		}
	}
	slices.SortStableFunc(s.adds, byEarliest)
	return s
}

func byEarliest(a, b *movable) int { return cmp.Compare(a.earliest, b.earliest) }

// leeway is where a point can go without upsetting a lane that is solved already.
func (p *point) leeway(own *lane) (earliest, latest instant) {
	earliest, latest = p.earliest, p.latest
	for _, n := range p.slots {
		l := n.lane
		if l == own || !l.solved || p.at == unplaced {
			continue
		}
		i := l.find(p, p.at)
		before, after := i-1, i+1
		for n.plain && before >= 0 && l.slots[before].plain {
			before--
		}
		for n.plain && l.slots[after].plain {
			after++
		}
		if before >= 0 {
			earliest = max(earliest, min(p.at, l.slots[before].at+1))
		}
		latest = min(latest, max(p.at, l.slots[after].at-1))
	}
	return earliest, latest
}

// run tells move of each point's new instant.
func (s *sweep) run(move func(*point, instant)) {
	at, retries := sweepState{now: -unplaced}, make([]int, len(s.gates))
	for i, steps := 0, sweepsPerGate*len(s.gates); i < len(s.gates); steps-- {
		next, fits := s.pass(i, at)
		if retries[i]++; !fits && retries[i] <= retriesAtGate && steps > 0 {
			if back := s.regret(i); back < i {
				i, at = back, s.gates[back].reached
				continue
			}
		}
		i, at = i+1, next
	}
	now := -unplaced
	put := func(m *movable, to instant) {
		m.placed, now = true, max(now, to)
		move(m.point, min(to, m.point.latest))
	}
	for _, g := range s.gates {
		for _, m := range slices.SortedStableFunc(slices.Values(g.taken), byEarliest) {
			put(m, max(now+1, m.earliest))
		}
		var rank uint64
		var from instant
		for _, m := range g.anchors {
			if m.facet.rank() != rank {
				rank, from = m.facet.rank(), now+1
			}
			put(m, max(from, m.earliest))
		}
	}
	for _, m := range s.adds {
		if !m.placed && m.point.fate == doubtful {
			move(m.point, unplaced)
		} else if !m.placed {
			put(m, max(now+1, m.earliest))
		}
	}
}

// pass chooses the adds that go just before a gate, and reports whether they make its balance right.
func (s *sweep) pass(i int, at sweepState) (_ sweepState, fits bool) {
	g := s.gates[i]
	g.reached, at.open = at, slices.Clone(at.open)
	for ; at.begun < len(s.adds) && s.adds[at.begun].earliest < g.latest; at.begun++ {
		at.open = append(at.open, s.adds[at.begun])
	}
	at.now = max(at.now, g.earliest)
	for {
		var free []*movable
		gap := g.gap
		g.taken = nil
		for _, m := range at.open {
			if m.latest <= at.now {
				g.taken, gap = append(g.taken, m), gap-m.delta
			} else {
				free = append(free, m)
			}
		}
		var chosen []*movable
		if fits = gap == 0 && (!g.moved || len(g.taken) > 0); !fits {
			chosen = cheapest(free, gap, at.now, g.tight)
			fits = chosen != nil
		}
		for _, m := range chosen {
			at.now = max(at.now, m.earliest)
		}
		free = slices.DeleteFunc(free, func(m *movable) bool { return slices.Contains(chosen, m) })
		if !slices.ContainsFunc(free, func(m *movable) bool { return m.latest <= at.now }) { // or one of those began after it had ended
			g.taken, at.open = append(g.taken, chosen...), free
			return at, fits
		}
	}
}

// regret raises the cost of the adds that were placed before a gate and could have waited for it. It gives the gate of the first.
func (s *sweep) regret(i int) (back int) {
	back = i
	for j := i - 1; j >= max(0, i-farthest); j-- {
		for _, m := range s.gates[j].taken {
			if m.latest > s.gates[i].reached.now {
				m.weight, back = 1.5*m.weight, j
			}
		}
	}
	return back
}

// cheapest gives one or more adds that come to a sum, or nil. It looks among the cheaper ones first.
func cheapest(adds []*movable, sum int64, now instant, fewest bool) []*movable {
	const most = float64(stallLimit << instantBits)
	cost := func(m *movable) float64 {
		wait := m.weight * min(float64(m.latest)-float64(now), most)
		if fewest && m.earliest > now { // it would move the instant on, and force others in
			return wait + 4*most
		} else if fewest {
			return wait + most
		}
		return wait
	}
	slices.SortStableFunc(adds, func(a, b *movable) int { return cmp.Compare(cost(a), cost(b)) })
	for n := 16; ; n *= 4 {
		if chosen := knapsack(adds[:min(n, len(adds))], sum, cost); chosen != nil || n >= len(adds) {
			return chosen
		}
	}
}

func knapsack(adds []*movable, sum int64, cost func(*movable) float64) (chosen []*movable) {
	var reach bounds
	for _, m := range adds {
		reach.add(m.delta, false)
	}
	width := reach.high - reach.low + 1
	if !reach.has(sum) || width > widestSums {
		return nil
	}
	// best has the least cost of each sum. how has, for each add and sum, whether that add was taken for it, and alone or with earlier ones.
	const alone, withEarlier = 1, 2
	best, how := slices.Repeat([]float64{math.Inf(1)}, int(width)), make([][]uint8, len(adds))
	before := slices.Clone(best)
	for i, m := range adds {
		copy(before, best)
		how[i] = make([]uint8, width)
		own := cost(m)
		for to := max(0, m.delta); to < min(width, width+m.delta); to++ {
			if with := before[to-m.delta] + own; with < best[to] {
				best[to], how[i][to] = with, withEarlier
			}
		}
		if to := m.delta - reach.low; own < best[to] {
			best[to], how[i][to] = own, alone
		}
	}
	for i, m := range slices.Backward(adds) {
		switch how[i][sum-reach.low] {
		case alone:
			return append(chosen, m)
		case withEarlier:
			chosen, sum = append(chosen, m), sum-m.delta
		}
	}
	return nil
}
