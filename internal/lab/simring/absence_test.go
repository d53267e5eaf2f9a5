package simring_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
)

func TestAPeerThatIsBackWithinHalfAMinuteChangesNoCohort(t *testing.T) {
	s := newShop(t, 2, simring.Servers(14))
	for _, p := range []*simring.Peer{s.Coordinator(0), s.Voters(0)[4], s.Standbys(0)[0]} {
		p.PowerOff()
		s.After(29*time.Second, p.Restart)
		s.fill(10)
		s.Run(2 * time.Minute)
	}
	require.Zero(t, s.epochs())
}

func TestAPeerThatWasAwayAnHourCopiesWhatItMissed(t *testing.T) {
	s := newShop(t, 1, simring.Servers(11))
	s.fill(400)
	p := s.Voters(0)[2]
	before := s.Arc(0).Bytes
	p.PowerOff()
	for range 40 {
		s.fill(1)
		s.Run(85 * time.Second)
	}
	missed := uint64(40 * valueBytes)
	require.NotContains(t, slices.Concat(s.Voters(0), s.Standbys(0)), p)

	p.Restart()
	require.True(t, s.Await(time.Minute, func() bool { return slices.Contains(s.Voters(0), p) }))
	copied := p.Node.Status().HandoffBytesIn
	t.Logf("it held %d bytes, missed %d and copied %d", before, missed, copied)
	require.NotZero(t, copied)
	require.LessOrEqual(t, copied, 2*missed)
}

func TestNewcomersAndClientsOutliveEveryFounder(t *testing.T) {
	s := newShop(t, 1, simring.Servers(4))
	s.fill(10)
	founders := slices.Clone(s.Peers)
	for range 9 {
		s.Join(simring.PeerConfig{})
	}
	s.Run(time.Minute)
	for _, p := range founders {
		p.Leave()
	}
	require.True(t, s.Await(time.Minute, func() bool { return !slices.ContainsFunc(founders, (*simring.Peer).Up) }))
	late := s.Join(simring.PeerConfig{NAT: true})
	require.True(t, s.Await(time.Minute, func() bool { return late.Node.Status().SizeEstimate > 0 }))
	s.app = s.NewApp("shop")
	s.requireNothingLost()
}

func TestAnArcThatIsKnownToBeOutRefusesAtOnceUntilItIsBack(t *testing.T) {
	s := newShop(t, 1, simring.Servers(voters))
	s.fill(1)
	heal := s.Partition(simring.Hosts(s.Voters(0)[:3]...)...)
	require.Error(t, s.put())
	s.Run(11 * time.Second)
	for range 20 {
		began := s.Elapsed()
		require.ErrorIs(t, s.put(), &client.Error{Code: client.CodeUnavailable})
		require.Equal(t, began, s.Elapsed())
		s.Run(10 * time.Second)
	}
	heal()
	s.Run(10 * time.Second)
	s.fill(1)
}

// Failure case 15. A copy of the arc takes seconds at these uplinks.
func TestRetiringUnderLoadGoesUnnoticed(t *testing.T) {
	link := sim.Link{RTT: 80 * time.Millisecond, UpBytesPerSecond: 10e6 / 8}
	s := newShop(t, 1, slices.Repeat([]simring.PeerConfig{{Link: link}}, 12))
	s.fill(1000)
	slowest := func(writes int) (wait time.Duration) {
		for range writes {
			began := s.Elapsed()
			require.NoError(t, s.put())
			wait = max(wait, s.Elapsed()-began)
		}
		return wait
	}
	calm := slowest(100)
	leavers := s.Voters(0)[:3]
	for _, p := range leavers {
		p.Leave()
	}
	busy := slowest(300)
	t.Logf("the slowest write took %v, and %v while three voters retired", calm, busy)
	require.False(t, slices.ContainsFunc(leavers, (*simring.Peer).Up))
	require.Len(t, s.Standbys(0), 2)
	require.LessOrEqual(t, busy, time.Second)
}

// Failure case 18. The simulator has no CPU to overload, so every message and sync is late instead.
func TestOverloadEvictsNobody(t *testing.T) {
	s := newShop(t, 2, simring.Servers(16))
	s.fill(10)
	slow := func(rtt, sync time.Duration) {
		for _, p := range s.Peers {
			p.SetLink(sim.Link{RTT: rtt, Jitter: rtt / 2, Loss: 0.01})
			p.Disk().SetSync(sync)
		}
	}
	slow(3*time.Second, time.Second)
	for end := s.Elapsed() + 3*time.Minute; s.Elapsed() < end; s.Run(time.Second) {
		_ = s.put() // it may time out
	}
	slow(80*time.Millisecond, time.Millisecond)
	s.Run(10 * time.Second)
	s.fill(10)
	s.Run(time.Minute)
	require.Zero(t, s.epochs())
	s.requireNothingLost()
}
