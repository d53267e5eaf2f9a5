package spread

import (
	"bytes"
	"cmp"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// ownWeight is how many times the coordinator's queue counts, since every answer and receipt waits in it too.
// Shards would wait there as well, so it counts only as far as a whole proposal would add to it.
const ownWeight = 3

// A coordinator whose loop runs late is relieved too, of proposals of manyPackets. Shorter ones would cost the arc
// two thirds more packets as shards, which would do harm if all of its machines were busy.
// On a local network, the kernel sends a whole one for less than it costs to cut it up.
const manyPackets = 6

// carried is a proposal that went as shards.
type carried struct {
	manifest *wire.Manifest
	shards   []*wire.Shard
	shares   []share
	// timings is by seat, and nil once they have been weighed.
	timings []*wire.Timing
	// overdue is when voters' requests for it can first be honest.
	sent, overdue time.Duration
	// delay is about how long after the manifest the shards left the coordinator.
	delay time.Duration
	// served has a bit for each voter that has been sent what it lacked. missedBy is, by seat, those that lacked its shards while the arc waited.
	served   uint64
	missedBy []uint64
}

// dispatch gets a proposal to the voters that are not absent, the quicker way, and returns its encoded length.
func (s *Sender) dispatch(p *wire.Proposal) int {
	encoded, skip := wire.Encode(nil, p), s.Absent()|1<<s.Seat
	size, trip, queue, pace := len(encoded), s.trip(), s.Line.Queue(), s.Line.Pace()
	viaShards := (1<<len(s.seats) - 1) &^ (skip | s.direct(sendTime(size, pace), trip/2-ownWeight*queue))
	need, all := shape(size)
	whole := sendTime(size*bits.OnesCount64(viaShards), pace)
	cost := whole + ownWeight*min(queue, whole)
	if need >= manyPackets && pace < host.LocalRate {
		late := s.Lateness()
		cost, queue = cost+ownWeight*late, queue+late
	}
	// A term's first block may reach a voter that does not know of the term, and so takes no manifest.
	if need == 1 || cost <= trip/2 || size > maxCarriedBytes || p.Term != nil {
		s.Broadcast(p, skip)
		return size
	}
	plan := s.plan(all, ceilDiv(size, need)*bits.OnesCount64(viaShards), ownWeight*queue)
	if cost <= trip/2+plan.takes || bytes.Count(plan.seats, []byte{byte(s.Seat)}) >= need-1 {
		s.Broadcast(p, skip)
		return size
	}
	s.follow(plan)
	m, shards := Cut(p.Cohort, p.Block.Round, encoded)
	m.Carriers, m.Proposal = plan.seats, p
	n := len(s.seats)
	c := &carried{manifest: m, shards: shards, shares: plan.shares, timings: make([]*wire.Timing, n), missedBy: make([]uint64, n)}
	c.delay = s.Line.Backlog() + sendTime(size, pace)/2
	due := trip + 2*c.delay + plan.takes
	m.DueMillis, c.sent = uint16(min(due.Milliseconds(), math.MaxUint16)), s.Host.Elapsed()
	c.overdue = c.sent + askAfter(due, trip) + trip/2
	s.carried = append(s.carried[max(len(s.carried)+1-keptRounds, 0):], c)

	s.Broadcast(m, ^viaShards)
	for i, seat := range m.Carriers {
		if shard := *c.shards[i]; int(seat) != s.Seat {
			shard.Carry = true
			s.Send(s.Cohort.Voters[seat].ID, &shard)
		}
	}
	for i, seat := range m.Carriers {
		if int(seat) == s.Seat {
			s.Broadcast(c.shards[i], ^viaShards)
		}
	}
	s.Broadcast(p, skip|viaShards)
	return size
}

func (s *Sender) find(round wire.Round) *carried {
	if i := slices.IndexFunc(s.carried, func(c *carried) bool { return c.manifest.Round == round }); i >= 0 {
		return s.carried[i]
	}
	return nil
}

// OnBallot takes a voter's timings. The middle one of 2f + 1 lies between two honest ones. Liars must not be able to withhold that, so fewer do in the end.
func (s *Sender) OnBallot(voter int, ballot *wire.Ballot) {
	for i := range ballot.Timings {
		if c := s.find(ballot.Timings[i].Round); c != nil && c.timings != nil && len(ballot.Timings[i].Millis) == len(s.seats) {
			c.timings[voter] = &ballot.Timings[i]
		}
	}
	for _, c := range s.carried {
		if c.timings == nil {
			continue
		}
		given := slices.DeleteFunc(slices.Clone(c.timings), func(t *wire.Timing) bool { return t == nil })
		if f := s.Cohort.Faults(); len(given) <= f || len(given) <= 2*f && s.Host.Elapsed() < c.overdue+2*s.trip() {
			continue
		}
		for carrier, share := range c.shares {
			if carrier != s.Seat && share.shards > 0 {
				slices.SortFunc(given, func(a, b *wire.Timing) int { return cmp.Compare(a.Millis[carrier], b.Millis[carrier]) })
				s.measure(carrier, share, time.Duration(given[len(given)/2].Millis[carrier])*time.Millisecond-c.delay)
			}
		}
		c.timings = nil
	}
}

// OnShardsWanted sends a voter what it lacks, which is never more than the proposal. If the arc is waiting for that voter,
// it is no longer left to carriers. And once more than f have lacked one carrier's shards, that is taken to be much slower.
func (s *Sender) OnShardsWanted(voter int, m *wire.ShardsWanted) {
	c, now := s.find(m.Round), s.Host.Elapsed()
	if c == nil {
		return
	}
	if m.Round.After(s.Voter.HighRound()) && now >= c.overdue {
		s.blame(c, voter, ^m.Has)
	}
	if c.served&(1<<voter) != 0 || s.Line.Queue() > 2*s.trip() { // behind a queue they would come after the carriers' own
		return
	}
	c.served |= 1 << voter
	need, _ := shape(int(c.manifest.Bytes))
	for i, has := 0, m.Has; i < len(c.shards) && bits.OnesCount64(has) < need; i++ {
		if has&(1<<i) == 0 {
			has |= 1 << i
			s.Send(s.Cohort.Voters[voter].ID, c.shards[i])
		}
	}
}

func (s *Sender) blame(c *carried, voter int, missed uint64) {
	var explained uint64
	for carrier, before := range c.missedBy {
		if missed&sharedTo(c.manifest, carrier) == 0 {
			continue
		}
		c.missedBy[carrier] |= 1 << voter
		if count := bits.OnesCount64(c.missedBy[carrier]); count > s.Cohort.Faults() {
			explained |= c.missedBy[carrier]
			if bits.OnesCount64(before) == s.Cohort.Faults() {
				s.stalled(carrier, c.sent)
			}
		}
	}
	s.waitedFor(voter)
	for ; explained != 0; explained &= explained - 1 {
		s.seats[bits.TrailingZeros64(explained)].directUntil = 0
	}
}
