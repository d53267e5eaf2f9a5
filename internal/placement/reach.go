package placement

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// fairShares caps reach, so that no peer sits in a large part of the ring's cohorts.
	fairShares = 16

	// The shares of its budget up to which a peer takes on an arc, above which it is under
	// pressure, and above which it has no room.
	acceptShare   = 0.8
	pressureShare = 0.9
	fullShare     = 0.95

	// An offer that is overstated times too large, but causes no pressure, is corrected at leisure.
	overstated      = 2
	overstatedAfter = 20
	// A gain too small for GrowthMargin is taken once it has lasted slowDwells dwells.
	slowMargin = 0.15
	slowDwells = 12
	maxDwell   = 24 * time.Hour
)

// FirstReach is the offer of a peer with the given budget, in a ring of so many peers that holds
// so many unique bytes in arcs of one depth. The peers or the bytes may be 0 for unknown.
func FirstReach(settings wire.Settings, depth uint8, budget, uniqueBytes uint64, peers float64) float64 {
	arcShare := math.Ldexp(1, -int(depth))
	return min(reachCap(settings, peers), wholeArcs(float64(budget), float64(uniqueBytes), arcShare),
		affordable(&defaultDamping, float64(budget), float64(uniqueBytes)))
}

// wholeArcs is the most reach that covers no more arcs of the given width than a budget accepts.
func wholeArcs(budget, uniqueBytes, arcShare float64) float64 {
	return math.Floor(acceptShare*budget/max(uniqueBytes*arcShare, 1)) * arcShare
}

func reachCap(settings wire.Settings, peers float64) float64 {
	return min(1, fairShares*(float64(settings.Voters)+float64(settings.Standbys))/max(peers, 1))
}

func affordable(d *Damping, budget, uniqueBytes float64) float64 {
	return (1 - d.Headroom) * budget / max(uniqueBytes, 1)
}

// load is one arc that a peer has a place in.
type load struct {
	// need is the least reach that covers it.
	need  float64
	bytes float64
}

// circumstances is all that reach depends on.
type circumstances struct {
	now                 time.Duration
	budget, uniqueBytes float64
	limit               float64
	loads               []load
	// unsure means that much of the ring is out of reach, so that only real pressure counts.
	unsure bool
}

// reachMemory is the part of a reachControl that outlasts a restart.
type reachMemory struct {
	Reach float64
	// Tight is what was affordable when pressure last shrank the reach. Arcs come whole, so the
	// reach may be well below that, and growth must be measured from here.
	Tight     float64
	Grew      bool
	Reversals int32
}

// reachControl decides when reach changes, and to what.
type reachControl struct {
	reachMemory
	damping *Damping

	last time.Duration
	// pressure builds while the peer is short of room, and drains slowly, so that a budget that
	// keeps dipping counts too. lowBudget is the least budget since it began to build.
	pressure  time.Duration
	lowBudget float64
	// ampleBudget is the last budget that caused no pressure.
	ampleBudget float64

	tooLarge   spell
	gain, slow spell
	// leastWanted is the smallest reach that was justified during the slow spell, and leastGain
	// during the other.
	leastWanted, leastGain float64
}

// step takes in the present circumstances, and reports whether the reach has changed.
func (r *reachControl) step(c circumstances) bool {
	before, elapsed := r.Reach, min(c.now-r.last, idleTick)
	r.last = c.now
	slices.SortFunc(c.loads, func(a, b load) int { return cmp.Compare(a.need, b.need) })
	if !r.relieve(c, elapsed) {
		r.adjust(c)
	}
	return r.changedFrom(before)
}

// withdraw shrinks the reach to what the peer holds, because a budget that fell to the given one has no room for more.
func (r *reachControl) withdraw(held, budget, uniqueBytes float64) bool {
	before := r.Reach
	r.Reach, r.Tight = min(r.Reach, held), affordable(r.damping, budget, uniqueBytes)
	return r.changedFrom(before)
}

func (r *reachControl) changedFrom(before float64) bool {
	if r.Reach == before {
		return false
	}
	if r.Grew && r.Reach < before {
		r.Reversals++
	}
	r.Grew, r.gain, r.slow, r.tooLarge = r.Reach > before, spell{}, spell{}, spell{}
	return true
}

// relieve sheds the farthest arcs after sustained pressure. It reports whether there is pressure.
func (r *reachControl) relieve(c circumstances, elapsed time.Duration) bool {
	held := 0.0
	for _, arc := range c.loads {
		held += arc.bytes
	}
	if held <= pressureShare*c.budget {
		r.pressure, r.ampleBudget = max(r.pressure-elapsed/8, 0), c.budget
		return false
	}
	if r.pressure == 0 {
		r.lowBudget, elapsed = c.budget, time.Millisecond
	}
	r.lowBudget = min(r.lowBudget, c.budget)
	r.gain, r.slow = spell{}, spell{}
	// A budget that has dipped may come back. Data that has outgrown it will soon fill the arc.
	outgrown := r.ampleBudget > 0 && held > pressureShare*r.ampleBudget
	if r.pressure += elapsed; r.pressure < r.damping.Pressure && !outgrown {
		return true
	}
	r.pressure, r.ampleBudget = 0, 0
	afford := affordable(r.damping, r.lowBudget, c.uniqueBytes)
	room, kept := min(1-r.damping.Headroom, pressureShare)*r.lowBudget, 0.0
	for _, arc := range c.loads {
		if room -= arc.bytes; room >= 0 {
			kept = arc.need
			continue
		}
		// If the offer already leaves this arc out, the peer is only waiting to be relieved of it.
		if arc.need <= r.Reach {
			r.Reach, r.Tight = min(max(afford, kept), math.Nextafter(arc.need, 0)), afford
		}
		break
	}
	return true
}

// adjust follows lasting changes in what is affordable, when there is no pressure.
func (r *reachControl) adjust(c circumstances) {
	d := r.damping
	afford := affordable(d, c.budget, c.uniqueBytes)
	wanted := min(afford, c.limit)

	// Correcting an offer must not give up an arc that fits.
	honest := wanted
	for _, arc := range c.loads {
		if arc.need <= r.Reach {
			honest = max(honest, arc.need)
		}
	}
	if r.tooLarge.note(!c.unsure && r.Reach > overstated*honest, c.now, overstatedAfter*d.Pressure) {
		r.Reach = honest
		return
	}

	gains := func(margin float64) bool {
		return !c.unsure && wanted > r.Reach*(1+min(margin, slowMargin)) && afford > max(r.Reach, r.Tight)*(1+margin) &&
			(wanted > r.Reach*(1+margin) || wanted == 1)
	}
	if !r.gain.on {
		r.leastGain = wanted
	}
	if !r.slow.on {
		r.leastWanted = wanted
	}
	r.leastGain, r.leastWanted = min(r.leastGain, wanted), min(r.leastWanted, wanted)
	dwell := doubled(d.Dwell, int(r.Reversals), maxDwell)
	switch slow := r.slow.note(gains(slowMargin), c.now, slowDwells*dwell); {
	case r.gain.note(gains(d.GrowthMargin), c.now, dwell):
		r.Reach, r.Tight = r.leastGain, 0
	case slow:
		r.Reach, r.Tight = r.leastWanted, 0
	}
}
