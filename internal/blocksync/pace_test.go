package blocksync_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/blocklog"
	"github.com/lanternfield/ringcohort/internal/roster/rostertest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// runOfAnswers has whoever is asked answer after a delay, from a long history. It lists the requests, and who got them.
func runOfAnswers(t *testing.T, delay time.Duration, answers int) (sizes []uint32, seats []int) {
	source, laggard := pair(t)
	for step := range uint64(200) {
		source.grow(64<<10, wire.Round{Step: step + 1})
	}
	laggard.fetcher.OnChain(source.Self, &wire.Chain{High: source.Voter.High()})
	for range answers {
		fetches, asked := rostertest.Take[*wire.Fetch](laggard.Holder)
		require.Len(t, fetches, 1, "one request at a time")
		sizes, seats = append(sizes, fetches[0].Bytes), append(seats, asked[0])
		laggard.Run(delay)
		laggard.fetcher.OnChain(laggard.ID(asked[0]), source.Log.Chain(fetches[0], source.Voter.High()))
	}
	return sizes, seats
}

func TestAHolderAsksForAsMuchAsComesInGoodTime(t *testing.T) {
	fast, _ := runOfAnswers(t, 10*time.Millisecond, 7)
	require.EqualValues(t, blocklog.ChainBytes, fast[6])
	slow, _ := runOfAnswers(t, 900*time.Millisecond, 7)
	require.EqualValues(t, 64<<10, slices.Max(slow))
}

func TestASourceThatAlwaysHasMoreGetsOnlyATurn(t *testing.T) {
	_, seats := runOfAnswers(t, 900*time.Millisecond, 12)
	require.GreaterOrEqual(t, len(slices.Compact(seats)), 3)
}

// Whoever shows a certificate is asked first, so a liar could otherwise always be the one that is waited for.
func TestAHolderThatIsKeptWaitingStillAsksAVoterOfItsOwnChoice(t *testing.T) {
	source, laggard := pair(t)
	source.grow(1, wire.Round{Step: 1})
	laggard.Run(time.Minute)
	laggard.fetcher.OnChain(source.Self, &wire.Chain{High: source.Voter.High()})
	asks := func() int {
		fetches, _ := rostertest.Take[*wire.Fetch](laggard.Holder)
		return len(fetches)
	}
	require.Equal(t, 1, asks())
	laggard.fetcher.CatchUp()
	require.Equal(t, 1, asks())
	laggard.fetcher.CatchUp()
	require.Zero(t, asks(), "it has just chosen one")
}
