package txn_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestARecallGivesOnlyAYesThatTheArcHolds(t *testing.T) {
	a, b, x, y := twoArcs(t)
	request := a.request(add(x, 1), add(y, 1))
	other := request
	other.Attempt++
	recall := func(t wire.Txn) wire.Receipt { return b.Commit(txn.Recall(&t, t.Hash(), y))[0] }
	a.expect(wire.VerdictYes, request)
	require.Equal(t, wire.VerdictWait, resultOf(recall(request)).Verdict)
	b.expect(wire.VerdictYes, request)
	require.Equal(t, wire.VerdictWait, resultOf(recall(other)).Verdict)

	yes := recall(request)
	require.Error(t, a.Admit(txn.Unsigned(wire.StepResolve, other, txn.Evidence(&yes))))
	resolution := txn.Unsigned(wire.StepResolve, request, txn.Evidence(&yes))
	pool := txn.NewPool()
	require.NoError(t, pool.Add(resolution, 0))
	a.Fill(pool, 0)
	require.EqualValues(t, 1, a.read(get(x)).Number)
}

// A lying arc can sign one result that is the recall of its own attempt, and a vote on a stranger's.
func TestAResultAboutTwoAttemptsSpoilsNoBlock(t *testing.T) {
	for _, liarFirst := range []bool{true, false} {
		a, b, x, _ := twoArcs(t)
		halves := b.Split()
		party, liar := halves[0], halves[1]
		honest, own := a.request(add(x, 1), add(a.NameIn(party.Arc, 0), 1)), a.request(add(x, 1), add(a.NameIn(liar.Arc, 0), 1))
		vote, body := wire.Result{Ticket: wire.Ticket{Body: honest.Hash(), Step: wire.StepVote}, Verdict: wire.VerdictYes}, own.Hash()
		twoFaced := vote
		twoFaced.Detail = string(body[:])
		entries := []wire.Entry{txn.Unsigned(wire.StepResolve, honest, party.Forge(vote)), txn.Unsigned(wire.StepResolve, own, liar.Forge(twoFaced))}
		if liarFirst {
			slices.Reverse(entries)
		}
		pool := txn.NewPool()
		for _, entry := range entries {
			require.NoError(t, a.Admit(entry))
			require.NoError(t, pool.Add(entry, 0))
		}
		require.Len(t, a.Fill(pool, 0), 2)
	}
}
