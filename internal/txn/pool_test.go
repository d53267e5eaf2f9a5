package txn_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/txn/txntest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Fill fails the test if the voters' execution of its block differs from the coordinator's.
func TestEvidenceOnAnotherEntryCannotSplitCoordinatorFromVoters(t *testing.T) {
	a, b, x, y := twoArcs(t)
	local, spanning := a.request(put(a.NameIn(a.Context.Arc, 1), "v")), a.request(add(x, 1), add(y, 1))
	yes := b.expect(wire.VerdictYes, spanning)
	batch, pool := a.Vote(local, spanning), txn.NewPool()
	first := txn.Only(&batch, 0)
	first.Evidence = []wire.Receipt{txn.Evidence(&yes)}
	for _, entry := range []wire.Entry{first, txn.Only(&batch, 1)} {
		require.NoError(t, a.Admit(entry))
		require.NoError(t, pool.Add(entry, 0))
	}
	require.Len(t, a.Fill(pool, 0), 2)
}

func TestAppsGetEqualBytesOfFullBlocks(t *testing.T) {
	a, pool, sent := newArc(t, ring.Arc{}), txn.NewPool(), 0
	pool.BlockBytes = 16 << 10
	for app, bytes := range []int{10, 6000, 6000, 6000, 6000, 6000, 6000, 6000} {
		a.Become(wire.ID{byte(app + 1)}, 0)
		for range 100 {
			sent++
			require.NoError(t, pool.Add(a.Vote(a.request(put(wire.Name{Group: txntest.ID(sent)}, strings.Repeat("x", bytes)))), 0))
		}
	}
	saved := map[bool]int{}
	for range 30 {
		for _, receipt := range a.Fill(pool, 0) {
			saved[resultOf(receipt).App == wire.ID{1}]++
		}
	}
	require.Greater(t, saved[false], 7*5, "the large ones have their turns")
	require.Greater(t, saved[true], 4*saved[false]/7)
}

func TestAVoteThatIsStillQueuedTakesItsResolutionsEvidence(t *testing.T) {
	a, b, x, y := twoArcs(t)
	request, pool := a.request(add(x, 1), add(y, 1)), txn.NewPool()
	yes := b.expect(wire.VerdictYes, request)
	require.NoError(t, pool.Add(a.Vote(request), 0))
	require.NoError(t, pool.Add(txn.Unsigned(wire.StepResolve, request, txn.Evidence(&yes)), 0))
	a.Fill(pool, 0)
	require.EqualValues(t, 1, a.read(get(x)).Number)
}

// Told to wait, it would be away for a round trip and more, and younger ones would take the key again.
func TestAnOlderVoteKeepsItsPlaceInThePool(t *testing.T) {
	a, b, x, y := twoArcs(t)
	oldest, middle, holder := a.request(get(x), get(y)), a.request(add(x, 1), add(y, 1)), a.request(add(x, 1), add(y, 1))
	a.expect(wire.VerdictYes, holder)
	pool := txn.NewPool()
	require.NoError(t, pool.Add(a.Vote(oldest, middle), 0))
	require.Empty(t, a.Fill(pool, time.Second))
	a.resolve(holder, b.expect(wire.VerdictYes, holder))
	first := resultOf(a.Fill(pool, time.Second)[0])
	require.Equal(t, oldest.ID, first.ID)
	require.Equal(t, wire.VerdictYes, first.Verdict)
}
