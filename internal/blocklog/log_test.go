package blocklog_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/blocklog"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/roster/rostertest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func step(n uint64) wire.Round { return wire.Round{Step: n} }

func TestACommitDropsTheRivalsOfItsBlock(t *testing.T) {
	h := rostertest.New(t, 0)
	first := h.Add(h.Log.Root(), step(1), h.Put(1, 10))
	rival := h.Add(h.Log.Root(), wire.Round{Term: 1}, h.Put(2, 5000))
	h.Add(rival, wire.Round{Term: 1, Step: 1})
	child := h.Add(first, step(2))
	h.Log.Commit(first, h.Certify(child))
	for _, log := range []*blocklog.Log{h.Log, blocklog.Open(h.Disk, h.Keys.Cohort)} {
		require.Equal(t, first.Base(h.Cohort.ID), log.Root().Base(h.Cohort.ID))
		require.Len(t, log.Pending(), 1)
		require.Equal(t, child.Hash, log.Pending()[0].Hash)
	}
}

func TestChangesThatWaitedInMemoryAreRunAgain(t *testing.T) {
	h := rostertest.New(t, 0)
	var entries []wire.Entry
	for n := range 40 {
		entries = append(entries, h.Put(n, 10))
	}
	busy := h.Add(h.Log.Root(), step(1), entries...)
	h.Log.Commit(busy, h.Certify(h.Add(busy, step(2))))
	require.True(t, h.Disk.Staging())

	afterCrash := blocklog.Open(kv.NewLazy(h.Host, h.Disk.Disk, 1<<20), h.Keys.Cohort)
	require.Equal(t, busy.Base(h.Cohort.ID), afterCrash.Root().Base(h.Cohort.ID))
	require.NotNil(t, afterCrash.LastCommit())
}

func TestSheddingKeepsWhatTheVoterMayBeAskedFor(t *testing.T) {
	h := rostertest.New(t, 0)
	var forks []*blocklog.Block
	for term := uint64(1); !h.Log.Crowded(); term++ {
		forks = append(forks, h.Add(h.Log.Root(), wire.Round{Term: term}))
	}
	high := h.Add(forks[0], wire.Round{Term: 1, Step: 1})
	h.Log.ShedForks(forks[3], wire.Safety{High: h.Certify(high), Voted: forks[9].Round})
	require.Equal(t, []*blocklog.Block{forks[0], forks[3], forks[9], high}, h.Log.Pending())
	require.Len(t, blocklog.Open(h.Disk, h.Keys.Cohort).Pending(), 4)
}

func TestPruningLeavesASegmentAndWhatIsPinned(t *testing.T) {
	h := rostertest.New(t, 0)
	tip := h.Add(h.Log.Root(), step(1))
	grow := func() {
		for range 5 {
			next := h.Add(tip, tip.Round.Next())
			h.Log.Commit(tip, h.Certify(next))
			tip = next
		}
	}
	serves := func(above uint64) bool { return !h.Log.Chain(&wire.Fetch{Height: above}, nil).Pruned }
	grow()
	h.Log.Prune(math.MaxUint64, 0)
	require.True(t, serves(0))
	grow()
	h.Log.Prune(3, 0)
	require.False(t, serves(2))
	require.True(t, serves(3))
	grow()
	h.Log.Prune(math.MaxUint64, 0)
	require.False(t, serves(9))
	require.True(t, serves(10))
}

func TestAHaltCoversLaterEpochsOfTheGeneration(t *testing.T) {
	h := rostertest.New(t, 0)
	require.False(t, h.Log.Halted())
	h.Log.Halt(wire.Safety{Voted: step(4)})
	require.Equal(t, step(4), h.Log.Promises().Voted)
	next := h.Keys.Next(0).Cohort
	h.Disk.Write(blocklog.Begin(next, false))
	require.True(t, blocklog.Open(h.Disk, next).Halted())
}

func TestSheddingKeepsOneBlockOfTheRoundLastSigned(t *testing.T) {
	h := rostertest.New(t, 0)
	var forks []*blocklog.Block
	for n := 0; !h.Log.Crowded(); n++ {
		forks = append(forks, h.Add(h.Log.Root(), step(1), h.Put(n, 1)))
	}
	h.Log.ShedForks(h.Log.Root(), wire.Safety{Voted: step(1), Last: forks[5].Hash})
	require.Equal(t, forks[5:6], h.Log.Pending())
}

// One coordinator keeps renewing its term, and commits nothing.
func TestACoordinatorThatHogsARunLeavesTheNextRoomToCommitIt(t *testing.T) {
	h := rostertest.New(t, 0)
	turn, tip := uint64(len(h.Cohort.Coordinators())), h.Log.Root()
	hog := func(gap time.Duration) (blocks int) {
		for ; ; blocks++ {
			next := &wire.Block{Round: wire.Round{Term: tip.Round.Term + turn}, Time: tip.Time.Add(gap)}
			require.False(t, h.Log.Overgrown(next, tip), "a voter would sign what cannot be fetched")
			if h.Log.Hogs(next, tip) {
				return blocks
			}
			tip = h.Add(tip, next.Round)
		}
	}
	require.Greater(t, hog(time.Second), 100)
	require.False(t, h.Log.Hogs(&wire.Block{Round: tip.Round.Next(), Time: tip.Time}, tip), "it may still commit the run itself")
	require.Greater(t, hog(time.Hour), 100, "it may go on slowly")
	for _, round := range []wire.Round{{Term: tip.Round.Term + 1}, {Term: tip.Round.Term + 1, Step: 1}} {
		require.False(t, h.Log.Hogs(&wire.Block{Round: round, Time: tip.Time}, tip))
		tip = h.Add(tip, round)
	}
}

func TestPruningKeepsTheBlocksOfChangesThatWaitInMemory(t *testing.T) {
	for last, stillStaged := range []bool{true, false, true, false} {
		h := rostertest.New(t, 0)
		tip := h.Add(h.Log.Root(), step(1))
		for range last + 1 {
			for range 3 {
				var entries []wire.Entry
				for n := range 40 {
					entries = append(entries, h.Put(100*int(tip.Height)+n, 10))
				}
				next := h.Add(tip, tip.Round.Next(), entries...)
				h.Log.Commit(tip, h.Certify(next))
				tip = next
			}
			h.Log.Prune(math.MaxUint64, 0)
		}
		require.Equal(t, stillStaged, h.Disk.Staging(), "after pruning %d", last)
		afterCrash := blocklog.Open(kv.NewLazy(h.Host, h.Disk.Disk, 1<<20), h.Keys.Cohort)
		require.Equal(t, h.Log.Root().Base(h.Cohort.ID), afterCrash.Root().Base(h.Cohort.ID))
	}
}
