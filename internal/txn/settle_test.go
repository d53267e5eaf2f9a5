package txn_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const year = 365 * 24 * time.Hour

// leap has every clock a year ahead while do runs, and then puts them right.
func leap(do func(), arcs ...testArc) {
	for _, a := range arcs {
		a.Time = a.Time.Add(year)
		a.Commit()
	}
	do()
	for _, a := range arcs {
		a.Time = a.Time.Add(-year)
		require.LessOrEqual(a.T, txn.Settled(a.State, a.Context), a.Time)
	}
}

// inNewEra is the attempt that follows one which the arc refuses, since its time has gone back.
func (a testArc) inNewEra(t wire.Txn) wire.Txn {
	t.Attempt = txn.EraOf(resultOf(a.expect(wire.VerdictRetry, t)))
	require.NotZero(a.T, t.Attempt)
	return t
}

func TestALeapInTimeForgetsNoRequest(t *testing.T) {
	a, _, x, _ := twoArcs(t)
	request := a.request(add(x, 1))
	a.expect(wire.VerdictCommitted, request)
	leap(func() {
		a.sweepAfter(10 * time.Minute)
		a.Commit(txn.Unsigned(wire.StepForget, wire.Txn{Ops: []wire.Op{{Kind: wire.OpForget, Label: onlyMemo(a)}}}))
	}, a)
	request.Deadline = a.Time.Add(time.Second)
	a.expect(wire.VerdictDuplicate, a.inNewEra(request))
}

func onlyMemo(a testArc) (key []byte) {
	a.State.Scan(kv.Prefixed(txn.MemoPrefix), func(found, _ []byte) bool {
		key = found
		return false
	})
	return key
}

func TestANoDuringALeapInTimeStaysANo(t *testing.T) {
	a, _, x, y := twoArcs(t)
	voted, probed := a.request(add(x, 1), add(y, 1)), a.request(add(x, 1), add(y, 1))
	named := a.request(add(x, 1), add(y, 1))
	named.Attempt = math.MaxUint32 // no era refuses it, so only its floor can
	leap(func() {
		a.expect(wire.VerdictLate, voted)
		a.expect(wire.VerdictLate, named)
		require.Equal(t, wire.VerdictWait, resultOf(a.Commit(txn.Unsigned(wire.StepProbe, probed))[0]).Verdict)
		require.Less(t, resultOf(a.Commit(txn.Unsigned(wire.StepHorizon, wire.Txn{}))[0]).Floor, probed.Deadline)
	}, a)
	a.expect(wire.VerdictRetry, voted)
	a.expect(wire.VerdictRetry, named)
	a.expect(wire.VerdictYes, a.inNewEra(probed))
}

func TestTimeNeverGoesBackPastANoThatLeftNoTrace(t *testing.T) {
	a, _, x, _ := twoArcs(t)
	request, signedAt := a.request(add(x, 1)), a.Time
	a.Pass(time.Minute)
	a.expect(wire.VerdictLate, request)
	require.Equal(t, a.Time, txn.Settled(a.State, a.Context))
	a.Time = signedAt
	a.expect(wire.VerdictLate, request)
}

func TestWhatBeganDuringALeapInTimeEnds(t *testing.T) {
	a, b, x, y := twoArcs(t)
	var request wire.Txn
	var yes wire.Receipt
	leap(func() {
		waiter := a.request(put(x, "1"), get(y))
		request = a.request(put(x, "2"), put(y, "2"))
		yes = a.expect(wire.VerdictYes, request)
		waiter.Born = 0
		a.expect(wire.VerdictWait, waiter)
	}, a)
	b.expect(wire.VerdictEarly, request)
	last := b.expect(wire.VerdictCommitted, request, yes)
	a.resolve(request, last)
	a.expect(wire.VerdictYes, a.inNewEra(a.request(put(x, "3"), get(y))))

	b.sweepAfter(3 * txn.Memory)
	b.Time = request.Deadline
	b.expect(wire.VerdictCommitted, request, yes)
	require.Equal(t, resultOf(last).Ops[0].Version, b.read(get(y)).Version)
}

func TestALeapThatLastsIsBelieved(t *testing.T) {
	a, _, x, _ := twoArcs(t)
	a.do(put(x, "1"), remove(x))
	a.Time = a.Time.Add(10 * year)
	a.sweepAfter(3 * time.Hour)
	require.Equal(t, a.Time, txn.Settled(a.State, a.Context))
	require.Zero(t, a.stored()-a.traces())
}
