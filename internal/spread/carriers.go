package spread

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/safety"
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
	// The arc may wait for a carrier once in warnTrips with no strike. A short outage of the coordinator's own line makes them all late.
	warnTrips = 32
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
	// strikes counts those that it has lately had, the last at struck. warned is when the arc last waited for it.
	strikes                   int
	struck, heldUntil, warned time.Duration
	// directUntil is how long it is sent whole proposals, and waits counts the rounds that have waited for it meanwhile.
	directUntil time.Duration
	waits       int
}

func sendTime(bytes int, rate float64) time.Duration {
	return time.Duration(float64(bytes) / rate * float64(time.Second))
}

func (c *carriers) firstGuess() float64 { return min(firstRate, c.Line.Pace()) }

// direct has the seats that are sent whole proposals, which take so long each, or as many as there is time for. Those that signed
// the last certificate come first: the arc needs them, and a liar that only asks must not take their places. If it keeps waiting
// for one of those, that is worth as much of the uplink's time as a wait costs.
func (c *carriers) direct(each, spare time.Duration) (seats uint64) {
	var signers uint64
	if high := c.Voter.High(); high != nil {
		signers = high.Quorum.Signers
	}
	var spent time.Duration
	for _, among := range [...]uint64{signers, ^signers} {
		for i := range c.seats {
			s, most := &c.seats[i], spare
			if signers&(1<<i) != 0 && s.waits > safety.Window {
				most = 2*c.trip() - c.Line.Queue()
			}
			if among&(1<<i) != 0 && c.Host.Elapsed() < s.directUntil && spent+each <= most {
				seats, spent = seats|1<<i, spent+each
			}
		}
	}
	return seats
}

// waitedFor notes that a round has waited for a voter's shards.
func (c *carriers) waitedFor(voter int) {
	s, now := &c.seats[voter], c.Host.Elapsed()
	if now >= s.directUntil {
		s.waits = 0
	}
	s.directUntil, s.waits = now+directTrips*c.trip(), s.waits+1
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
	s, now := &c.seats[carrier], c.Host.Elapsed()
	if sent < max(s.struck, s.warned) || s.rate == 0 {
		return
	}
	again := s.warned > 0 && now-s.warned < warnTrips*c.trip() || c.remembers(s)
	if s.warned = now; again {
		s.rate /= mostChange
		c.strike(s)
	}
}

func (c *carriers) strike(s *seat) {
	now := c.Host.Elapsed()
	if !c.remembers(s) {
		s.strikes = 0
	}
	s.struck, s.heldUntil, s.strikes = now, now+c.hold(s), min(s.strikes+1, maxStrikes)
}

func (c *carriers) hold(s *seat) time.Duration { return holdTrips * c.trip() << (2 * s.strikes) }

// remembers reports whether a carrier has strikes that still count.
func (c *carriers) remembers(s *seat) bool {
	return s.strikes > 0 && c.Host.Elapsed() <= s.heldUntil+4*c.hold(s)
}
