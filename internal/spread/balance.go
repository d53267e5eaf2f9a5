package spread

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/safety"
)

const (
	// ladenRate, in bytes a second, is about what the certificates of a full window take.
	ladenRate = 40e3
	// ownWeight is how many times the coordinator's backlog counts, since every proposal and receipt waits in it.
	ownWeight = 3
	// An idle helper's delay fades over so many round trips, so that it is tried again.
	forgetTrips = 64
	// restTrips is how long its first rest is.
	restTrips = 64
	maxMoves  = 3
	loadTrips = 8
	// An arc is slow to take over one of so many parts of what a helper has to spare, since others may want it too.
	spareParts = 2.5
	maxStrikes = 5
)

// Laden reports whether the arc's entries outweigh its certificates. If not, fewer blocks relieve an uplink more cheaply than helpers.
func (t *Tree) Laden() bool { return t.load >= ladenRate }

// balance moves a few voters from the slowest sender to the fastest, as often as a move can show in the ballots.
func (t *Tree) balance(absent uint64) {
	now := t.Host.Elapsed()
	for i := range t.seats {
		if parent := t.seats[i].parent; absent&(1<<parent|1<<i) != 0 || now < t.seats[parent].restUntil {
			t.seats[i].parent = t.Seat
		}
	}
	since := now - t.balanced
	if since < t.trip {
		return
	}
	t.trip = t.QuorumRTT() + 1
	fade := func(trips time.Duration) float64 { return min(float64(since)/float64(trips*t.trip), 1) }
	t.load += (float64(t.sent)/max(since, 1).Seconds() - t.load) * fade(loadTrips)
	t.balanced, t.sent = now, 0
	for i := range t.seats {
		if t.children(i) == 0 {
			t.seats[i].delay -= time.Duration(float64(t.seats[i].delay) * fade(forgetTrips))
		}
	}
	for range maxMoves * min(max(int(since/t.trip), 1), safety.Window) { // a jammed arc makes few proposals
		if from, to, worth := t.bestMove(absent); !worth || !t.move(from, to, absent) {
			return
		}
	}
}

// cost is what a sender would add to the wait of so many children. A helper takes half a round trip at least,
// and more as they fill its uplink, or if it has failed before.
func (t *Tree) cost(sender, children int) time.Duration {
	s := &t.seats[sender]
	if sender == t.Seat {
		return ownWeight * s.delay
	}
	filled := spareParts * t.load * float64(children) / s.spare
	if s.spare == 0 || filled > spareParts {
		return math.MaxInt64
	}
	return max(s.delay, time.Duration(float64(t.trip)*(float64(1+s.strikes)/2+filled*filled)))
}

// bestMove finds the slowest sender, and the one that would be fastest with another child. No helper has more
// children than the arc can do without, and there are few helpers, since each must be sent a copy.
func (t *Tree) bestMove(absent uint64) (from, to int, worth bool) {
	from, to = t.Seat, t.Seat
	highest, lowest, most := t.cost(from, 0), t.cost(to, 0), t.Cohort.Faults()
	var senders uint64
	for _, s := range t.seats {
		senders |= 1 << s.parent
	}
	for i, voter := range t.Cohort.Voters {
		if !voter.Public || absent&(1<<i) != 0 || t.Host.Elapsed() < t.seats[i].restUntil {
			continue
		}
		children := bits.OnesCount64(t.children(i))
		if cost := t.cost(i, children); children > 0 && cost > highest {
			from, highest = i, cost
		}
		mayGrow := children < t.mostChildren(i) && (children > 0 || bits.OnesCount64(senders) <= most)
		cost := t.cost(i, children+1)
		if children == 0 && cost < lowest {
			cost += t.trip / 4
		}
		if mayGrow && cost < lowest && t.keepsUp(i) {
			to, lowest = i, cost
		}
	}
	return from, to, highest-lowest > t.trip/8 && (t.Laden() || from != t.Seat)
}

// mostChildren is fewer for a while after a rest. A burst strikes honest helpers too, and must not cost the arc their uplinks for good.
func (t *Tree) mostChildren(helper int) int {
	s, most := &t.seats[helper], t.Cohort.Faults()
	if t.Host.Elapsed() < s.restUntil+loadTrips*t.trip<<s.strikes {
		return max(most>>s.strikes, 1)
	}
	return max(most, 1)
}

// keepsUp reports whether a voter's ballots are coming. Otherwise its silence would be held against its next helper.
func (t *Tree) keepsUp(voter int) bool {
	s := &t.seats[voter]
	return s.heard > 0 && !s.resent.After(s.voted) && s.voted.Step+2*safety.Window >= t.Voter.HighRound().Step
}

// move hands on the child that is least likely to be missed, or gives the coordinator the one that is most.
func (t *Tree) move(from, to int, absent uint64) bool {
	var leaves []int
	for i, s := range t.seats {
		if s.parent == from && i != to && absent&(1<<i) == 0 && t.children(i) == 0 && (to == t.Seat || t.keepsUp(i)) {
			leaves = append(leaves, i)
		}
	}
	if len(leaves) == 0 {
		return false
	}
	slices.SortStableFunc(leaves, func(a, b int) int {
		return cmp.Or(cmp.Compare(t.rank(a), t.rank(b)), cmp.Compare(t.rtt(b), t.rtt(a)))
	})
	if to == t.Seat {
		slices.Reverse(leaves)
	}
	// Until the ballots show what it did, a move is taken to shift a little of the delay.
	t.seats[from].delay -= t.seats[from].delay / 8
	t.seats[to].delay += t.seats[to].delay / 8
	t.seats[leaves[0]].parent, t.seats[to].parent = to, t.Seat
	return true
}

// rank keeps those that could help with the coordinator, and those that fall silent, perhaps to discredit a helper.
func (t *Tree) rank(voter int) int {
	if t.Cohort.Voters[voter].Public {
		return t.seats[voter].misses + 2
	}
	return t.seats[voter].misses
}

// strike rests a helper, four times as long as the last time.
func (t *Tree) strike(helper int) {
	if s, now := &t.seats[helper], t.Host.Elapsed(); now >= s.restUntil {
		s.restUntil = now + restTrips*t.trip<<(2*s.strikes)
		s.strikes = min(s.strikes+1, maxStrikes)
		t.forgive()
	}
}

// forgive takes a strike from each voter once more have one than can be lying, and no other could help.
// Lost packets strike honest helpers too, and would in time rest them all for minutes.
func (t *Tree) forgive() {
	struck := 0
	for i, voter := range t.Cohort.Voters {
		if t.seats[i].strikes > 0 {
			struck++
		} else if i != t.Seat && voter.Public && t.keepsUp(i) && t.cost(i, 1) < math.MaxInt64 {
			return
		}
	}
	if struck <= t.Cohort.Faults() {
		return
	}
	for i := range t.seats {
		t.seats[i].strikes = max(t.seats[i].strikes-1, 0)
	}
}
