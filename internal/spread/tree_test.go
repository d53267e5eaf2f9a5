package spread_test

import (
	"math/bits"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/roster/rostertest"
	"github.com/lanternfield/ringcohort/internal/spread"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const rtt = rostertest.RTT

// arc is a coordinator of seven that proposes once a round trip, and voters that answer whatever reaches them.
type arc struct {
	*rostertest.Holder
	t       *testing.T
	tree    *spread.Tree
	backlog time.Duration
	step    uint64
	// swallows has a bit for each helper that passes nothing on.
	swallows uint64
	// reached has, by step, a bit for each voter that got the proposal. direct counts the coordinator's own sendings.
	reached map[uint64]uint64
	direct  map[uint64]int
}

func newArc(t *testing.T) *arc {
	a := &arc{Holder: rostertest.New(t, 0), t: t, reached: map[uint64]uint64{}, direct: map[uint64]int{}}
	a.tree = spread.NewTree(spread.Config{Roster: a.Roster, Signer: a.Keys.Signers[0], Backlog: func() time.Duration { return a.backlog }})
	return a
}

// propose gives the most children that each helper had.
func (a *arc) propose(count int) (children [7]int) {
	for range count {
		a.step++
		a.tree.Send(&wire.Proposal{Block: wire.Block{Round: wire.Round{Step: a.step}}}, 10_000)
		a.deliver(&children)
	}
	return children
}

func (a *arc) deliver(children *[7]int) {
	sent := a.Sent
	a.Sent = nil
	for _, letter := range sent {
		seat, round := a.Cohort.Seat(letter.To), wire.ProposalIn(letter.Message).Block.Round
		got := uint64(1) << seat
		if f, ok := letter.Message.(*wire.Forward); ok {
			children[seat] = max(children[seat], bits.OnesCount64(f.To))
			if a.swallows&got == 0 {
				got |= f.To
			}
		}
		a.reached[round.Step] |= got
		a.direct[round.Step]++
		for ; got != 0; got &= got - 1 {
			voter := bits.TrailingZeros64(got)
			a.Host.After(rtt, func() { a.tree.OnBallot(voter, round) })
		}
	}
	a.Run(rtt + time.Millisecond)
}

func (a *arc) expectAllReached() {
	for range 30 {
		a.deliver(new([7]int))
	}
	for step := range a.step {
		require.EqualValues(a.t, 0b1111110, a.reached[step+1], "step %d", step+1)
		require.LessOrEqual(a.t, a.direct[step+1], 6, "more than with no helpers")
	}
}

func TestHelpersAreUsedOnlyWhileTheUplinkIsFullAndOnlyIfTheyHaveRoom(t *testing.T) {
	a := newArc(t)
	a.tree.OnSpare(2, 1e9)
	a.tree.OnSpare(3, 1)
	require.Zero(t, a.propose(50))
	a.backlog = rtt
	require.Equal(t, [7]int{2: 2}, a.propose(20))
	a.backlog = 0
	a.propose(20)
	require.Zero(t, a.propose(1))
	a.expectAllReached()
}

func TestAHelperThatPassesNothingOnIsTriedEverMoreRarely(t *testing.T) {
	a := newArc(t)
	a.tree.OnSpare(2, 1e9)
	a.backlog, a.swallows = rtt, 1<<2
	var tries []uint64
	for last := 0; a.step < 2000; {
		children := a.propose(1)[2]
		if last == 0 && children > 0 {
			tries = append(tries, a.step)
		}
		last = children
	}
	require.Len(t, tries, 4)
	require.Greater(t, tries[3]-tries[2], uint64(1000))
	a.expectAllReached()
}

// Lost packets look like swallowed proposals, and befall every helper.
func TestHelpersThatAllSeemToFailAreNeverAllRestedForLong(t *testing.T) {
	a := newArc(t)
	for voter := 1; voter < 7; voter++ {
		a.tree.OnSpare(voter, 1e9)
	}
	a.backlog, a.swallows = rtt, 0b1111110
	for range 20 {
		require.NotZero(t, a.propose(100), "no helper was tried before step %d", a.step)
	}
	a.expectAllReached()
}

func TestAHelperThatIsKnownToBeDownLosesItsVotersAtOnce(t *testing.T) {
	a := newArc(t)
	a.tree.OnSpare(2, 1e9)
	a.backlog = rtt
	require.NotZero(t, a.propose(20))
	a.Gone[a.ID(2)] = true
	require.Zero(t, a.propose(1))
	require.EqualValues(t, 0b1111010, a.reached[a.step])
}

func TestAHelperChecksWhatItTakesAndBoundsWhatItSends(t *testing.T) {
	h, backlog := rostertest.New(t, 2), time.Duration(0)
	helper := spread.Helper{Config: spread.Config{Roster: h.Roster, Backlog: func() time.Duration { return backlog }}}
	take := func(from, signer int, step uint64) (taken bool, passedTo []int) {
		m := &wire.Forward{Proposal: wire.Proposal{Block: wire.Block{Round: wire.Round{Step: step}}}, To: 0b110000}
		m.Signature = h.Keys.Sign(signer, spread.Purpose, &m.Proposal)
		taken = helper.Take(h.ID(from), m, wire.Round{Step: 100})
		passed, passedTo := rostertest.Take[*wire.Forward](h)
		for _, f := range passed {
			require.Zero(t, f.To)
		}
		return taken, passedTo
	}
	expect := func(why string, from, signer int, step uint64, wantTaken bool, wantPassedTo ...int) {
		taken, passedTo := take(from, signer, step)
		require.Equal(t, wantTaken, taken, why)
		require.Equal(t, wantPassedTo, passedTo, why)
	}
	expect("from the coordinator", 0, 0, 101, true, 4, 5)
	expect("a round goes once", 0, 0, 101, true)
	expect("far ahead", 0, 0, 200, true)
	expect("only the coordinator names receivers", 1, 0, 102, true)
	require.Equal(t, h.ID(1), helper.Source)
	expect("signed by the helper", 1, 1, 103, false)
	require.Zero(t, helper.Source)
	backlog = time.Second
	expect("a full uplink", 0, 0, 104, true)
}
