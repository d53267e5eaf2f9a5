package txn_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func invented(t wire.Txn) wire.Txn {
	t.Born |= wire.LastingID
	return t
}

// resent is another sending of a request, made now.
func (a testArc) resent(t wire.Txn) wire.Txn {
	now := a.request()
	t.Born, t.Deadline = now.Born, now.Deadline
	return invented(t)
}

func (a testArc) counted() (bytes uint64) {
	usages, exact := txn.Usages(a.State, a.Context.Arc)
	require.True(a.T, exact)
	for _, usage := range usages {
		bytes += usage.Bytes
	}
	return bytes
}

func TestALastingIDIsRefusedOnceItsOutcomeIsForgotten(t *testing.T) {
	a, b, x, y := twoArcs(t)
	applied, failed := invented(a.request(add(x, 1))), invented(a.request(take(x, 1)))
	failedElsewhere := invented(a.request(add(x, 1), take(y, 1)))
	a.expect(wire.VerdictCheckFailed, failed)
	a.expect(wire.VerdictCommitted, applied)
	a.expect(wire.VerdictYes, failedElsewhere)
	a.resolve(failedElsewhere, b.expect(wire.VerdictCheckFailed, failedElsewhere))
	used := a.counted()
	require.EqualValues(t, txn.KeyFootprint(len(add(x, 1).Label))+3*44, used, "the ids count from the start")

	a.sweepAfter(txn.Memory)
	a.expect(wire.VerdictDuplicate, a.resent(applied))
	for range 2 {
		a.sweepAfter(3 * txn.Memory)
		require.Equal(t, used, a.counted())
		for _, request := range []wire.Txn{applied, failed, failedElsewhere} {
			require.True(t, txn.IDUsed(resultOf(a.vote(a.resent(request)))))
		}
	}
	require.EqualValues(t, 1, a.read(get(x)).Number)
}

func TestALastingIDIsNotFreeBetweenItsLapseAndItsSweep(t *testing.T) {
	a, _, x, _ := twoArcs(t)
	requests := make([]wire.Txn, 200)
	for i := range requests {
		requests[i] = invented(a.request(add(x, 1)))
		a.expect(wire.VerdictCommitted, requests[i])
	}
	for _, request := range requests {
		a.Pass(txn.MaxLife)
		a.vote(a.resent(request))
	}
	require.EqualValues(t, len(requests), a.read(get(x)).Number)
}

func TestUsedIDsAndTheirCountFollowASplit(t *testing.T) {
	a, _, _, _ := twoArcs(t)
	var requests []wire.Txn
	for _, half := range a.Context.Arc.Halves() {
		requests = append(requests, invented(a.request(remove(a.NameIn(half, 0)))))
		a.expect(wire.VerdictCommitted, requests[len(requests)-1])
	}
	a.sweepAfter(3 * txn.Memory)
	halves := a.Split()
	require.Len(t, halves, 2)
	for i, arc := range halves {
		half := a
		half.Arc = arc
		require.True(t, txn.IDUsed(resultOf(half.vote(half.resent(requests[i])))))
		require.EqualValues(t, 44, half.counted())
	}
}

func TestAMembersUsedIDsCountAgainstItsBudget(t *testing.T) {
	a, _, x, _ := twoArcs(t)
	ada := a.member(1)
	a.do(ada.mayWrite(x.Group, 1000))
	applied := 0
	for before := -1; applied > before; a.sweepAfter(4 * txn.Memory) {
		for before = applied; a.verdictFor(ada, invented(a.requestBy(ada, remove(x)))) == wire.VerdictCommitted; applied++ {
			require.Less(t, applied*44, 100_000, "its budget and its overdraft bound them")
		}
	}
	require.NotZero(t, applied)
	require.Equal(t, wire.VerdictFull, a.verdictFor(ada, invented(a.requestBy(ada, remove(x)))))
	a.expectBy(wire.VerdictCommitted, ada, remove(x))
}

func TestAnAppThatIsFarOverItsQuotaMayKeepAnIDOnlyIfItFreesAsMuch(t *testing.T) {
	a, _, x, _ := twoArcs(t)
	large := func(n int) wire.Name { return a.NameIn(a.Context.Arc, 1+n) }
	a.do(add(x, 1))
	for n := range 9 {
		a.do(put(large(n), string(make([]byte, 1<<20))))
	}
	a.Become(a.Grant.Card.App, smallQuota)
	require.Contains(t, resultOf(a.expect(wire.VerdictFull, invented(a.request(add(x, 1))))).Detail, "request id")
	a.expect(wire.VerdictFull, invented(a.request(take(x, 100))))
	a.expect(wire.VerdictCommitted, a.request(add(x, 1)))
	a.expect(wire.VerdictCommitted, invented(a.request(put(large(0), "less"))))
}

func TestAGuardedDeleteUnderAMadeUpIDIsServedFarOverTheQuota(t *testing.T) {
	if openbug.Fails(t, "OP27", "the app has used its quota") {
		return
	}
	a, b, _, _ := twoArcs(t)
	large := func(arc testArc, n int) wire.Name { return a.NameIn(arc.Context.Arc, 1+n) }
	for _, arc := range []testArc{a, b} {
		for n := range 9 {
			arc.do(put(large(arc, n), string(make([]byte, 1<<20))))
		}
	}
	a.Become(a.Grant.Card.App, smallQuota)
	b.Become(b.Grant.Card.App, smallQuota)
	guardedDelete := func(n int) wire.Txn {
		request := a.request(remove(large(a, n)))
		request.Checks = []wire.Check{{Kind: wire.CheckExists, Name: large(b, n)}}
		return request
	}
	for _, request := range []wire.Txn{guardedDelete(0), invented(guardedDelete(1))} {
		freed := a.expect(wire.VerdictYes, request)
		checked := resultOf(b.vote(request, freed))
		require.Contains(t, []wire.Verdict{wire.VerdictYes, wire.VerdictCommitted}, checked.Verdict, checked.Detail)
	}
}
