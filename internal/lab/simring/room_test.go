package simring_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/ring"
)

func isFull(err error) bool {
	failure, ok := errors.AsType[*client.Error](err)
	return ok && failure.Code == "full"
}

// Failure case 12.
func TestAPeerKeepsADutyThatNobodyCanTake(t *testing.T) {
	s := newShop(t, 1, simring.Servers(voters))
	s.fill(20)
	p := s.Peers[3]
	p.SetCapacity(10_000)
	s.watch(4*time.Minute, 0)
	require.True(t, votes(p))
	require.Contains(t, strings.Join(p.Node.Status().Warnings, "\n"), "no other peer has taken over")
	s.fill(5)

	s.Join(simring.PeerConfig{})
	s.watch(2*time.Minute, 0)
	require.False(t, votes(p))
	require.Zero(t, stored(p))
	s.requireNothingLost()
}

// Failure case 13. The small peers hold every seat of some arcs, and fill up together.
func TestDataThatOutgrowsBudgetsMovesOnceAndIsNeverRefused(t *testing.T) {
	const budget = 600_000
	s := newShop(t, 4, slices.Concat(budgeted(14, budget), simring.Servers(10)))
	small := s.Peers[:14]
	reach, changes := map[*simring.Peer]float64{}, map[*simring.Peer]int{}
	for range 300 {
		require.NoError(t, s.put())
		s.Run(time.Second)
		for _, p := range small {
			if now := p.Node.Status().Reach; now != reach[p] {
				reach[p] = now
				changes[p]++
			}
		}
	}
	s.watch(2*time.Minute, 2)
	shed := 0
	for _, p := range small {
		require.LessOrEqual(t, stored(p), uint64(budget), p)
		require.LessOrEqual(t, changes[p]-1, 2, "%v has at most two arcs to shed", p)
		shed += changes[p] - 1
	}
	require.Greater(t, shed, 3)
	s.requireNothingLost()
}

// Failure case 13 again. Shedding frees the disk, which must not look like new room.
func TestFreeSpaceThatWobblesChangesReachOnce(t *testing.T) {
	s := newShop(t, 8, simring.Servers(16))
	s.fill(200)
	p := slices.MaxFunc(s.Peers, func(a, b *simring.Peer) int { return int(stored(a)) - int(stored(b)) })
	before, reach, changes := stored(p), p.Node.Status().Reach, 0
	for minute := range uint64(30) {
		p.Disk().Resize(before * (5 + minute%2*2) / 5)
		for range 6 {
			s.Run(10 * time.Second)
			if now := p.Node.Status().Reach; now != reach {
				reach, changes = now, changes+1
			}
		}
	}
	require.Equal(t, 1, changes)
	require.Less(t, stored(p), before*9/10)
	require.NotZero(t, stored(p))
	s.requireNothingLost()
}

// Failure case 14.
func TestNeighboursThatShedAtOnceLeaveAWholeCohort(t *testing.T) {
	s := newShop(t, 1, simring.Servers(15))
	s.fill(20)
	shedders := slices.Concat(s.Voters(0)[:5], s.Standbys(0))
	for _, p := range shedders {
		p.SetCapacity(10_000)
	}
	s.watch(3*time.Minute, 0)
	for _, p := range shedders {
		require.Zero(t, stored(p), p)
	}
	s.fill(1)
	s.requireNothingLost()
}

func TestBudgetsThatFallTogetherRefuseNothingWhileOthersHaveRoom(t *testing.T) {
	s := newShop(t, 1, simring.Servers(15))
	s.fill(20)
	squeezed := s.Voters(0)[:4]
	for _, p := range squeezed {
		p.SetCapacity(50_000)
	}
	for range 40 {
		s.fill(1)
	}
	for _, p := range squeezed {
		require.Zero(t, stored(p), p)
	}
}

func TestBudgetsThatFallWithNoRoomElsewhereEndInFull(t *testing.T) {
	s := newShop(t, 1, simring.Servers(voters))
	s.fill(20)
	for _, p := range s.Peers {
		p.SetCapacity(50_000)
	}
	s.watch(2*time.Minute+30*time.Second, 0)
	require.True(t, isFull(s.put()))
	s.requireNothingLost()
}

// Failure case 16.
func TestAFullRingSaysSoAndLosesNothing(t *testing.T) {
	const budget = 400_000
	s := newShop(t, 1, budgeted(9, budget))
	err := s.put()
	for i := 0; err == nil && i < 200; i++ {
		s.Run(time.Second)
		err = s.put()
	}
	require.True(t, isFull(err), err)
	for _, p := range s.Voters(0) {
		require.LessOrEqual(t, stored(p), uint64(budget))
	}

	for _, p := range s.Peers {
		p.Restart()
	}
	s.watch(time.Minute, 0)
	require.True(t, isFull(s.put()))
	s.requireNothingLost()

	leaver := s.Coordinator(0)
	s.Join(simring.PeerConfig{})
	leaver.Leave()
	require.True(t, s.Await(time.Minute, func() bool { return !leaver.Up() }), "a full ring still hands over")

	for _, key := range s.keys[:40] {
		_, err := s.app.Do(client.Op{Kind: client.OpDelete, Key: key})
		require.NoError(t, err)
	}
	s.keys = s.keys[40:]
	s.fill(0)
	s.fill(5)
	s.requireNothingLost()
}

func TestLastingChangesOfBudgetAreFollowed(t *testing.T) {
	s := newShop(t, 8, simring.Servers(16))
	s.fill(200)
	p := slices.MaxFunc(s.Peers, func(a, b *simring.Peer) int { return int(stored(a)) - int(stored(b)) })
	var votedBytes uint64
	for _, arc := range p.Node.Status().Arcs {
		if slices.Contains(arc.Voters, p.ID()) {
			votedBytes += arc.Bytes
		}
	}
	voted := func() (arcs []string) {
		for _, arc := range p.Node.Status().Arcs {
			if slices.Contains(arc.Voters, p.ID()) {
				arcs = append(arcs, arc.Arc)
			}
		}
		return arcs
	}
	before, votedBefore := stored(p), voted()
	budget := min(before/2, votedBytes*4/3) // it sheds down to 70%, which must be too little for its votes
	p.SetCapacity(budget)
	s.watch(2*time.Minute+30*time.Second, 3)
	require.LessOrEqual(t, stored(p), budget)
	require.NotZero(t, stored(p))
	require.Less(t, len(voted()), len(votedBefore))

	shrunk, kept := p.Node.Status().Reach, voted()
	p.SetCapacity(4 * before)
	s.watch(7*time.Minute, 3)
	require.Greater(t, p.Node.Status().Reach, shrunk)
	require.Equal(t, kept, voted(), "an offer that grows is no churn")

	spares := p.Node.Status().Spares
	p.Kill()
	s.Run(20 * time.Second)
	p.Restart()
	s.Run(time.Minute)
	require.Subset(t, slices.Concat(kept, spares), voted(), "an arc that it has deleted comes back only for a loss")
	require.Subset(t, voted(), kept, "a restart costs it no vote")

	for _, name := range votedBefore {
		if !slices.Contains(voted(), name) {
			arc, err := ring.ParseArc(name)
			require.NoError(t, err)
			s.Voters(arc.Start)[0].Kill()
			s.Run(time.Minute)
			require.Contains(t, voted(), name)
		}
	}
	require.Subset(t, voted(), votedBefore)
	s.requireNothingLost()
}

func TestAVoterThatEndsItsOwnLastEpochKeepsItsDataUntilTheOthersKnow(t *testing.T) {
	s := newShop(t, 1, simring.Servers(12))
	s.fill(20)
	p := s.Coordinator(0)
	p.SetCapacity(10_000)
	for end := s.Elapsed() + 2*time.Minute; p.Holding(0) != nil && s.Elapsed() < end; {
		s.Run(10 * time.Millisecond)
	}
	require.Contains(t, s.Voters(0), p, "set-up: nobody else knows")
	s.requireWholeCohort(ring.Arc{})
}

func TestLoadFollowsCapacity(t *testing.T) {
	const phone = 250_000
	s := newShop(t, 16, slices.Concat(budgeted(16, phone), simring.Servers(12)))
	for range 400 {
		s.fill(1) // one every 5 s, or a phone's last twentieth would fill before a handoff could end
	}
	s.watch(3*time.Minute, 4)
	var phones, servers uint64
	for _, p := range s.Peers[:16] {
		require.LessOrEqual(t, stored(p), uint64(phone), p)
		phones += stored(p) / 16
	}
	for _, p := range s.Peers[16:] {
		servers += stored(p) / 12
	}
	t.Logf("a phone stores %d bytes and a server %d", phones, servers)
	require.Greater(t, phones, uint64(phone/3))
	require.Greater(t, servers, 4*phones)
	s.requireNothingLost()
}
