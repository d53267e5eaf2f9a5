package txn_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func (a testArc) withdraw(t wire.Txn, name wire.Name) txn.Fate {
	return txn.FateOf(resultOf(a.vote(txn.Withdrawal(t.App, t.ID, name, t.Attempt, t.Deadline))))
}

func TestAWithdrawalStopsAttemptsAndLeavesTheIDUsable(t *testing.T) {
	a, _, x, _ := twoArcs(t)
	request := a.request(add(x, 1))
	require.Equal(t, txn.FateWithdrawn, a.withdraw(request, x))
	a.expect(wire.VerdictRetry, request)
	request.Deadline++
	a.expect(wire.VerdictCommitted, request)
	require.Equal(t, txn.FateDecided, a.withdraw(request, x))
	a.expect(wire.VerdictCommitted, request)
	require.EqualValues(t, 1, a.read(get(x)).Number)
}

func TestAWithdrawalTakesBackNoYes(t *testing.T) {
	for _, commits := range []bool{true, false} {
		a, b, x, y := twoArcs(t)
		first := a.request(add(x, 1), add(y, 1))
		second := first
		second.Deadline++
		a.expect(wire.VerdictYes, first)
		require.Equal(t, txn.FatePending, a.withdraw(second, x))
		a.expect(wire.VerdictYes, first)
		if commits {
			a.resolve(first, b.expect(wire.VerdictYes, first))
			require.EqualValues(t, 1, a.read(get(x)).Number)
			continue
		}
		require.Equal(t, txn.FateWithdrawn, b.withdraw(first, y))
		a.resolve(first, b.expect(wire.VerdictRetry, first))
		a.expect(wire.VerdictRetry, second)
	}
}

func TestAWithdrawalLeavesNothingForLong(t *testing.T) {
	a, _, x, _ := twoArcs(t)
	request := a.request(add(x, 1))
	request.Deadline = a.Time.Add(time.Hour)
	require.Equal(t, txn.FateOpen, a.withdraw(request, x))
	require.Zero(t, a.stored())
	request.Deadline = a.Time.Add(txn.MaxLead)
	require.Equal(t, txn.FateWithdrawn, a.withdraw(request, x))
	a.sweepAfter(time.Hour)
	a.sweepAfter(time.Hour)
	require.Zero(t, a.stored())
}

func TestOnlyWhoMayWriteAKeyMayWithdrawThere(t *testing.T) {
	a, _, x, y := twoArcs(t)
	request := a.request(add(x, 1))
	withdrawal := txn.Withdrawal(request.App, request.ID, x, 1, request.Deadline)
	for _, device := range []*wire.Device{{ReadOnly: true}, {Groups: []wire.ID{y.Group}}} {
		require.Error(t, txn.Permits(&wire.Grant{Card: a.Grant.Card, Device: device}, &withdrawal))
	}
	a.Commit(txn.Unsigned(wire.StepProbe, withdrawal))
	a.expect(wire.VerdictCommitted, request)
}

// Its client holds back every request on the write's keys until then, so refusing it would prolong an overload.
func TestAWithdrawalIsNotRefusedAsBacklog(t *testing.T) {
	a, _, x, _ := twoArcs(t)
	pool, request := txn.NewPool(), a.request(put(x, "v"))
	require.NoError(t, pool.Add(a.Vote(request), 0))
	require.True(t, pool.Backlogged(wire.ID{}, new(a.Vote(a.request(put(x, "w")))), time.Minute))
	require.False(t, pool.Backlogged(wire.ID{}, new(a.Vote(txn.Withdrawal(request.App, request.ID, x, 1, request.Deadline))), time.Minute))
}
