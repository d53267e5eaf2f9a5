package txn_test

import (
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
	a.Rules = 4
	require.Equal(t, wire.VerdictWait, resultOf(a.Replay(resolution)[0]).Verdict)
	a.Rules = 5
	pool := txn.NewPool()
	require.NoError(t, pool.Add(resolution, 0))
	a.Fill(pool, 0)
	require.EqualValues(t, 1, a.read(get(x)).Number)
}
