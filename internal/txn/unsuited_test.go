package txn_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestAnUnsuitedOpKeepsItsKeyAsItIsUntilTheOtherArcsHaveVoted(t *testing.T) {
	for other, resent := range map[wire.Verdict]wire.Verdict{
		wire.VerdictYes: wire.VerdictWrongKind, wire.VerdictCheckFailed: wire.VerdictCheckFailed, wire.VerdictRetry: wire.VerdictYes,
	} {
		a, b, key, flag := twoArcs(t)
		a.do(put(key, "no counter"))
		guarded := a.request(add(key, 1))
		guarded.Checks = exists(flag)
		for range 2 {
			require.True(t, txn.HoldsIntent(resultOf(a.expect(wire.VerdictWrongKind, guarded))))
		}
		require.Equal(t, wire.VerdictWait, resultOf(a.Commit(txn.Recall(&guarded, guarded.Hash(), key))[0]).Verdict)
		a.expect(wire.VerdictWait, a.request(remove(key), add(key, 0)))

		a.resolve(guarded, b.Forge(voteOn(guarded, other)))
		require.EqualValues(t, "no counter", a.read(get(key)).Value)
		a.do(remove(key), add(key, 0))
		require.True(t, resultOf(a.vote(guarded)).Verdict.No(), "a no is final")
		a.expect(resent, resend(guarded))
	}
}

func TestNoEvidenceAppliesTheOpsBeforeAnUnsuitedOne(t *testing.T) {
	a, b, _, y := twoArcs(t)
	halves := a.Context.Arc.Halves()
	suited, unsuited := a.NameIn(halves[0], 0), a.NameIn(halves[1], 0)
	a.do(put(unsuited, "no counter"))
	request := a.request(add(suited, 1), add(unsuited, 1), add(y, 1))
	a.expect(wire.VerdictWrongKind, request)
	split := a.Split()
	yes := voteOn(request, wire.VerdictYes)
	split[0].Commit(txn.Unsigned(wire.StepResolve, request, b.Forge(yes), split[1].Forge(yes)))
	require.Equal(t, wire.KindAbsent, testArc{split[0], a.requests}.read(get(suited)).Kind)
}

func TestAddsAfterAnUnsuitedOpDoNotUpsetEscrow(t *testing.T) {
	a, b, counter, y := twoArcs(t)
	value := a.NameIn(a.Context.Arc, 1)
	a.do(put(value, "no counter"), add(counter, math.MaxInt64-10))
	a.expect(wire.VerdictWrongKind, a.request(add(value, 1), add(counter, 1000), add(y, 1)))
	first := a.request(add(counter, 10), add(y, -10))
	a.expect(wire.VerdictYes, first)
	require.False(t, resultOf(a.vote(a.request(first.Ops...))).Verdict.Yes(), "only one of them fits")
	a.resolve(first, b.expect(wire.VerdictYes, first))
}

func TestPutsAfterAnUnsuitedOpReserveNoRoom(t *testing.T) {
	a, _, x, y := twoArcs(t)
	other := a.NameIn(a.Context.Arc, 1)
	a.Become(a.Grant.Card.App, 100_000)
	a.expect(wire.VerdictWrongKind, a.request(put(x, "no counter"), add(x, 1), put(x, megabyte), add(y, 1)))
	a.do(put(other, "v"))
}
