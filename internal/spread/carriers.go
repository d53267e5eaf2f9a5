package spread

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"time"
)

// No voter is asked how fast it is. The coordinator guesses, and gives each shard to the uplink that would have sent it
// first. Ballots say when the shards came, and the middle voter's word corrects the guess.

const (
	// firstRate, in bytes a second, is the first guess, unless the coordinator's own line is slower.
	firstRate = 2e6
	// One proposal changes a guess by mostChange at most. A carrier that the arc had to wait for is that much slower.
	mostChange = 3
	// That is a strike, and so is seeming uselessBelow times slower than the first guess. The guess then cannot rise
	// for holdTrips, and four times as long after each further strike.
	uselessBelow = 8
	holdTrips    = 8
	maxStrikes   = 6
	// ownShare of the coordinator's uplink is for shards. Every answer and receipt needs it too.
	ownShare = 0.4
	// directTrips is how long a voter for whom the arc had to wait is sent whole proposals.
	directTrips = 128
)

// carriers is what a coordinator has learned of the other voters in its term.
type carriers struct {
	Config
	seats []seat
}

type seat struct {
	// rate is the bytes a second that it is taken to carry, or 0 before the first guess. By that it is busy until free.
	rate float64
	free time.Duration
	// strikes counts those that it has lately had, the last at struck.
	strikes           int
	struck, heldUntil time.Duration
	// directUntil is how long it is sent whole proposals.
	directUntil time.Duration
}

func sendTime(bytes int, rate float64) time.Duration {
	return time.Duration(float64(bytes) / rate * float64(time.Second))
}

func (c *carriers) firstGuess() float64 { return min(firstRate, c.Line.Pace()) }

// direct has the seats that are sent whole proposals, or as many of them as there is time for. Those that signed the last
// certificate come first: the arc needs them, and a liar that only asks must not take their places.
func (c *carriers) direct(most int) (seats uint64) {
	var signers uint64
	if high := c.Voter.High(); high != nil {
		signers = high.Quorum.Signers
	}
	for _, among := range [...]uint64{signers, ^signers} {
		for i := range c.seats {
			if among&(1<<i) != 0 && c.Host.Elapsed() < c.seats[i].directUntil && bits.OnesCount64(seats) < most {
				seats |= 1 << i
			}
		}
	}
	return seats
}

// plan is who would carry a proposal's shards.
type plan struct {
	seats []byte
	// takes is how long the last shard would take to leave its carrier.
	takes time.Duration
	// shares is by seat.
	shares []share
}

// share is one carrier's part of a plan. By its rate it would begin after wait, and send a shard to all in each.
type share struct {
	rate       float64
	wait, each time.Duration
	shards     int
}

func (s share) after(shards int) time.Duration { return s.wait + time.Duration(shards)*s.each }

// plan gives out so many shards, each of which costs its carrier so many bytes. The coordinator's own would wait for queue.
func (c *carriers) plan(shards, bytes int, queue time.Duration) plan {
	now, p := c.Host.Elapsed(), plan{shares: make([]share, len(c.seats))}
	able := []int{c.Seat}
	p.shares[c.Seat] = share{wait: queue, each: sendTime(bytes, ownShare*c.Line.Pace())}
	for i, voter := range c.Cohort.Voters {
		s := &c.seats[i]
		if i == c.Seat || !voter.Public || c.Down(voter.ID) {
			continue
		}
		switch {
		case s.rate == 0:
			s.rate = c.firstGuess()
		case c.useful(s.rate):
		case now < s.heldUntil:
			continue
		default:
			s.rate = c.firstGuess() / mostChange
		}
		able, p.shares[i] = append(able, i), share{rate: s.rate, wait: max(s.free-now, 0), each: sendTime(bytes, s.rate)}
	}
	next := func(seat int) time.Duration { return p.shares[seat].after(p.shares[seat].shards + 1) }
	for range shards {
		first := slices.MinFunc(able, func(a, b int) int { return cmp.Compare(next(a), next(b)) })
		p.seats, p.takes = append(p.seats, byte(first)), next(first)
		p.shares[first].shards++
	}
	return p
}

func (c *carriers) useful(rate float64) bool { return rate >= c.firstGuess()/uselessBelow }

// follow notes that a plan's shards have been sent.
func (c *carriers) follow(p plan) {
	for i, share := range p.shares {
		if share.shards > 0 {
			c.seats[i].free = c.Host.Elapsed() + share.after(share.shards)
		}
	}
}

// measure takes in how long most of a share took to reach the middle voter. Half a trip of that is the way there, and
// times much shorter than that say little.
func (c *carriers) measure(carrier int, planned share, took time.Duration) {
	s, now, way := &c.seats[carrier], c.Host.Elapsed(), c.trip()/2
	ratio := float64(planned.after(most(planned.shards))+way) / float64(max(took, way))
	rate := math.Sqrt(s.rate * planned.rate * min(max(ratio, 1.0/mostChange), mostChange))
	if rate < s.rate || now >= s.heldUntil {
		wasUseful := c.useful(s.rate)
		if s.rate = rate; wasUseful && !c.useful(rate) {
			c.strike(s)
		}
	}
}

// stalled takes in that the arc had to wait for shards that were sent at some time.
func (c *carriers) stalled(carrier int, sent time.Duration) {
	if s := &c.seats[carrier]; sent >= s.struck && s.rate > 0 {
		s.rate /= mostChange
		c.strike(s)
	}
}

func (c *carriers) strike(s *seat) {
	now, hold := c.Host.Elapsed(), func() time.Duration { return holdTrips * c.trip() << (2 * s.strikes) }
	if now > s.heldUntil+4*hold() {
		s.strikes = 0
	}
	s.struck, s.heldUntil, s.strikes = now, now+hold(), min(s.strikes+1, maxStrikes)
}
