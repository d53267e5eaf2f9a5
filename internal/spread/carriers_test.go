package spread_test

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/roster/rostertest"
	"github.com/lanternfield/ringcohort/internal/spread"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	voters = 7
	rtt    = rostertest.RTT
	// On a slowLine, a proposal of laden bytes would take 120 ms to reach six voters.
	slowLine, laden = 1e6, 20_000
)

type line struct {
	queue, late time.Duration
	pace        float64
}

func (l *line) Backlog() time.Duration { return l.queue }
func (l *line) Queue() time.Duration   { return l.queue }
func (l *line) Pace() float64          { return l.pace }

// coordinator is in seat 0. The test plays the other voters.
type coordinator struct {
	*rostertest.Holder
	*line
	sender *spread.Sender
	step   uint64
}

func newCoordinator(t *testing.T, pace float64) *coordinator {
	c := &coordinator{Holder: rostertest.New(t, 0), line: &line{pace: pace}}
	c.sender = spread.NewSender(spread.Config{Roster: c.Roster, Line: c.line, Lateness: func() time.Duration { return c.late }})
	return c
}

// sent is what a coordinator sent for one proposal.
type sent struct {
	// manifest is nil if every voter was sent it whole. whole has the seats that were.
	manifest *wire.Manifest
	whole    []int
	shards   []*wire.Shard
	bytes    int
}

func (c *coordinator) propose(bytes int) (s sent) {
	c.step++
	value := make([]byte, bytes)
	_, _ = rand.NewChaCha8([32]byte{byte(c.step)}).Read(value)
	p := &wire.Proposal{Cohort: c.Cohort.ID, Block: wire.Block{Round: wire.Round{Step: c.step}}}
	for part := range slices.Chunk(value, 2000) {
		p.Block.Entries = append(p.Block.Entries, wire.Entry{Signed: wire.Signed{Txns: []wire.Txn{{Ops: []wire.Op{{Value: part}}}}}})
	}
	c.Sent = nil
	c.sender.Propose(p, bytes, func() *wire.ReadRound { return nil })
	for _, letter := range c.Sent {
		s.bytes += wire.EncodedBytes(letter.Message)
	}
	_, s.whole = rostertest.Take[*wire.Proposal](c.Holder)
	if manifests, _ := rostertest.Take[*wire.Manifest](c.Holder); len(manifests) > 0 {
		s.manifest = manifests[0]
		s.shards = make([]*wire.Shard, len(s.manifest.Sums))
	}
	shards, _ := rostertest.Take[*wire.Shard](c.Holder)
	for _, shard := range shards {
		s.shards[shard.Index] = shard
	}
	return s
}

// of has a bit for each shard that one of some seats carries.
func (s sent) of(seats ...int) (shards uint64) {
	for i := range s.shards {
		if slices.Contains(seats, int(s.manifest.Carriers[i])) {
			shards |= 1 << i
		}
	}
	return shards
}

type voter struct {
	*rostertest.Holder
	*line
	receiver *spread.Receiver
}

func newVoter(t *testing.T) *voter {
	v := &voter{Holder: rostertest.New(t, 1), line: &line{pace: slowLine}}
	v.receiver = spread.NewReceiver(spread.Config{Roster: v.Roster, Line: v.line}, v.Log)
	return v
}

// take gives the voter some of the shards, each from its carrier, and returns the proposals that it rebuilds.
func (v *voter) take(s sent, which uint64) (rebuilt []*wire.Proposal) {
	for i, shard := range s.shards {
		if which&(1<<i) == 0 {
			continue
		}
		if p := v.receiver.OnShard(int(s.manifest.Carriers[i]), shard); p != nil {
			rebuilt = append(rebuilt, p)
		}
	}
	return rebuilt
}

func TestCarriersAreUsedFromTheFirstProposalThatNeedsThemAndOnlyThen(t *testing.T) {
	c := newCoordinator(t, slowLine)
	require.Len(t, c.propose(3000).whole, voters-1, "a small one")
	s := c.propose(laden)
	require.Empty(t, s.whole)
	require.Less(t, s.bytes, 2*laden, "what the coordinator sent")

	c.Run(time.Second)
	c.pace = 5 * slowLine
	require.Len(t, c.propose(laden).whole, voters-1, "on a fast line")
	c.queue = rtt
	require.Empty(t, c.propose(laden).whole, "behind a queue")

	c.Run(time.Second)
	c.queue, c.late, c.pace = 0, rtt/4, 100*slowLine
	require.Empty(t, c.propose(laden/2).whole, "on a busy loop")
	require.Len(t, c.propose(4000).whole, voters-1, "a short one on a busy loop")
}

func TestACarrierThatIsDownIsGivenNothing(t *testing.T) {
	c := newCoordinator(t, slowLine)
	require.NotZero(t, c.propose(laden).of(2))
	c.Gone[c.ID(2)] = true
	require.Zero(t, c.propose(laden).of(2))
}

func TestAVoterRebuildsAProposalWithoutAnyOneCarrier(t *testing.T) {
	for _, bytes := range []int{laden, 50 * laden} {
		s := newCoordinator(t, slowLine).propose(bytes)
		for lost := 1; lost < voters; lost++ {
			v := newVoter(t)
			require.Nil(t, v.receiver.OnManifest(s.manifest))
			rebuilt := slices.Concat(v.take(s, ^s.of(lost)), v.take(s, ^s.of(lost)))
			require.Len(t, rebuilt, 1)
			require.Equal(t, wire.Bytes(s.manifest.Proposal), wire.Bytes(rebuilt[0]))
		}
	}
}

func TestShardsMayComeBeforeTheirManifestAndFalseOnesChangeNothing(t *testing.T) {
	s, v := newCoordinator(t, slowLine).propose(laden), newVoter(t)
	forge := func() {
		for _, shard := range s.shards {
			forged := *shard
			forged.Data = slices.Clone(shard.Data)
			forged.Data[0]++
			require.Nil(t, v.receiver.OnShard(2, &forged))
			forged.Data, forged.Index = shard.Data, shard.Index+1
			require.Nil(t, v.receiver.OnShard(2, &forged))
		}
	}
	forge()
	require.Empty(t, v.take(s, ^s.of(2)))
	for range 100 { // a liar pushes out only its own
		forge()
	}
	rebuilt := v.receiver.OnManifest(s.manifest)
	require.NotNil(t, rebuilt)
	require.Equal(t, wire.Bytes(s.manifest.Proposal), wire.Bytes(rebuilt))
}

func TestAManifestThatIsNotForItsShardsGivesNoProposal(t *testing.T) {
	s := newCoordinator(t, slowLine).propose(laden)
	for name, spoil := range map[string]func(*wire.Manifest){
		"no bytes":     func(m *wire.Manifest) { m.Bytes = 0 },
		"huge":         func(m *wire.Manifest) { m.Bytes = 1 << 31 },
		"a byte short": func(m *wire.Manifest) { m.Bytes-- },
		"few sums":     func(m *wire.Manifest) { m.Sums = m.Sums[1:] },
		"few carriers": func(m *wire.Manifest) { m.Carriers = nil },
		"no such seat": func(m *wire.Manifest) { m.Carriers = slices.Repeat([]byte{voters}, len(m.Carriers)) },
		"other cohort": func(m *wire.Manifest) { m.Cohort[0]++ },
	} {
		v, m := newVoter(t), *s.manifest
		spoil(&m)
		require.Nil(t, v.receiver.OnManifest(&m), name)
		require.Empty(t, v.take(s, ^uint64(0)), name)
	}
}

func TestAVoterAsksForOverdueShardsAndIsSentNoMoreThanItLacks(t *testing.T) {
	c, v := newCoordinator(t, slowLine), newVoter(t)
	s := c.propose(laden)
	v.receiver.OnManifest(s.manifest)
	require.Empty(t, v.take(s, s.of(1, 2, 3)))
	v.Run(rtt)
	require.Empty(t, v.Sent, "they are not due yet")
	v.Run(2 * rtt)
	asks, seats := rostertest.Take[*wire.ShardsWanted](v.Holder)
	require.Equal(t, []int{0}, seats)
	const never = math.MaxUint16
	require.Equal(t, []uint16{0, 0, 0, never, never, never}, v.receiver.TakeTimings()[0].Millis[1:])
	require.Empty(t, v.receiver.TakeTimings())

	require.True(t, v.receiver.Awaits(s.manifest.Round))
	c.sender.OnShardsWanted(1, asks[0])
	shards, _ := rostertest.Take[*wire.Shard](c.Holder)
	for i, shard := range shards {
		require.Equal(t, i == len(shards)-1, v.receiver.OnShard(0, shard) != nil)
	}
	require.False(t, v.receiver.Awaits(s.manifest.Round))
	v.Run(time.Minute)
	require.Empty(t, v.Sent)

	for range 100 {
		c.sender.OnShardsWanted(2, &wire.ShardsWanted{Round: s.manifest.Round})
	}
	require.Less(t, len(c.Sent), len(s.shards), "a liar's requests")
}

// timing is what an honest voter would say, if the carriers had these rates and were idle.
func (s sent) timing(rates [voters]float64) []wire.Timing {
	millis := make([]uint16, voters)
	for seat := range millis {
		shards := bits.OnesCount64(s.of(seat))
		millis[seat] = uint16(float64(rtt.Milliseconds())/2 + 1000*float64((shards-shards/3)*len(s.shards[0].Data)*(voters-1))/rates[seat])
	}
	return []wire.Timing{{Round: s.manifest.Round, Millis: millis}}
}

func TestSharesFollowTheCarriersSpeedsWhateverLiarsSay(t *testing.T) {
	rates := [voters]float64{slowLine, slowLine, slowLine, slowLine, slowLine, slowLine / 3, 3 * slowLine}
	for _, lie := range [][voters]float64{rates, {1e9, 1e9, 1e9, 1e9, 1e9, 1e9, 1e4}, {1e4, 1e4, 1e4, 1e4, 1e4, 1e9, 1e4}} {
		c := newCoordinator(t, slowLine)
		var s sent
		for range 20 {
			s = c.propose(5 * laden)
			for range 5 {
				c.sender.OnBallot(1, &wire.Ballot{Timings: s.timing(lie)})
				c.sender.OnBallot(2, &wire.Ballot{Timings: append(s.timing(lie), wire.Timing{Round: s.manifest.Round})})
			}
			for seat := 3; seat < voters; seat++ {
				c.sender.OnBallot(seat, &wire.Ballot{Timings: s.timing(rates)})
			}
			c.Run(time.Second)
		}
		usual := bits.OnesCount64(s.of(4))
		require.InDelta(t, usual/3, bits.OnesCount64(s.of(5)), 1)
		require.InEpsilon(t, 3*usual, bits.OnesCount64(s.of(6)), 0.25)
	}
}

func TestCarriersThatPassNothingOnAreTriedEverMoreRarely(t *testing.T) {
	c := newCoordinator(t, slowLine)
	var tries []time.Duration
	for began := c.Host.Elapsed(); c.Host.Elapsed()-began < 20*time.Minute; c.Run(4 * rtt) {
		s := c.propose(laden)
		c.Run(4 * rtt)
		if s.of(5, 6) == 0 {
			continue
		}
		tries = append(tries, c.Host.Elapsed()-began)
		for seat := 1; seat < 5; seat++ {
			c.sender.OnShardsWanted(seat, &wire.ShardsWanted{Round: s.manifest.Round, Has: ^s.of(5, 6)})
		}
	}
	require.Greater(t, tries[len(tries)-1], time.Minute, "they are tried again")
	require.Less(t, len(tries), 10)
}

func TestAVoterThatTheArcWaitedForIsSentWholeProposalsForAWhile(t *testing.T) {
	c := newCoordinator(t, slowLine)
	s := c.propose(laden)
	c.sender.OnShardsWanted(1, &wire.ShardsWanted{Round: s.manifest.Round})
	require.Empty(t, c.propose(laden).whole, "that came too soon to be honest")
	c.Run(4 * rtt)
	c.sender.OnShardsWanted(1, &wire.ShardsWanted{Round: s.manifest.Round})
	s = c.propose(laden)
	require.Equal(t, []int{1}, s.whole)
	require.NotZero(t, s.of(2), "one voter's word rests nobody")
	c.Run(time.Minute)
	require.Empty(t, c.propose(laden).whole)
}

func TestACoordinatorCannotFillACarriersUplink(t *testing.T) {
	v := newVoter(t)
	carried := func(bytes int) []int {
		v.receiver.Carry(0, &wire.Shard{Data: make([]byte, bytes), Carry: true})
		shards, seats := rostertest.Take[*wire.Shard](v.Holder)
		require.False(t, slices.ContainsFunc(shards, func(s *wire.Shard) bool { return s.Carry }))
		return seats
	}
	require.Equal(t, []int{2, 3, 4, 5, 6}, carried(1000))
	require.Empty(t, carried(1<<20))
	v.queue = 10 * rtt
	require.Empty(t, carried(1000))
}

func TestALateCoordinatorOnALocalNetworkNeedsNoCarriers(t *testing.T) {
	c := newCoordinator(t, host.LocalRate)
	c.late = rtt
	require.Nil(t, c.propose(laden).manifest)
	c.pace /= 2
	require.NotNil(t, c.propose(laden).manifest)
}
