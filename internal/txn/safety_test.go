package txn_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Each test here needs one of the rules that lab/planted removes.

func TestARefusedAttemptNeverGetsAYes(t *testing.T) {
	a, _, x, y := twoArcs(t)
	request := a.request(put(x, "1"), put(y, "1"))
	a.Full = true
	a.expect(wire.VerdictFull, request)
	a.Full = false
	a.expect(wire.VerdictRetry, request)
}

func TestAnAbortedAttemptNeverGetsAYesAgain(t *testing.T) {
	a, b, x, y := twoArcs(t)
	request := a.request(add(x, 1), take(y, 1))
	a.expect(wire.VerdictYes, request)
	a.resolve(request, b.expect(wire.VerdictCheckFailed, request))
	require.Zero(t, a.read(get(x)).Number)
	a.expect(wire.VerdictCheckFailed, request)

	request, b.Full = a.request(add(x, 1), add(y, 1)), true
	a.expect(wire.VerdictYes, request)
	a.resolve(request, b.expect(wire.VerdictFull, request))
	require.Zero(t, a.read(get(x)).Number)
	a.expect(wire.VerdictRetry, request)
}

func TestAYesStaysAYesPastItsDeadline(t *testing.T) {
	a, _, x, y := twoArcs(t)
	requests := []wire.Txn{a.request(add(x, 1), add(y, 1)), a.request(get(a.NameIn(a.Context.Arc, 1)), get(y))}
	a.Commit(a.Vote(requests...))
	a.sweepAfter(3 * txn.Memory)
	for _, request := range requests {
		a.expect(wire.VerdictYes, request)
		require.Equal(t, wire.VerdictYes, resultOf(a.Commit(txn.Unsigned(wire.StepProbe, request))[0]).Verdict)
	}
}

func TestOnlyOneAttemptAtARequestHoldsAYes(t *testing.T) {
	a, _, x, y := twoArcs(t)
	request := a.request(add(x, 1), add(y, 1))
	a.expect(wire.VerdictYes, request)
	request.Attempt, request.Born = 1, request.Born+1
	a.expect(wire.VerdictRetry, request)
}

func TestAResolutionAppliesOnceAndOnlyItsOwnIntent(t *testing.T) {
	a, b, x, y := twoArcs(t)
	request := a.request(add(x, 1), add(y, 1))
	other := request
	other.Born--
	a.expect(wire.VerdictYes, request)
	a.resolve(other, b.expect(wire.VerdictYes, other))
	a.resolve(request, b.expect(wire.VerdictRetry, request))
	require.Zero(t, a.read(get(x)).Number, "another attempt's yes resolves nothing")

	request = a.request(add(a.NameIn(a.Context.Arc, 1), 1), add(y, 1))
	a.expect(wire.VerdictYes, request)
	yes := b.expect(wire.VerdictYes, request)
	a.resolve(request, yes)
	a.resolve(request, yes)
	require.EqualValues(t, 1, a.read(get(request.Ops[0].Name)).Number)
}

func TestEvidenceCountsOnlyForItsOwnAttempt(t *testing.T) {
	a, b, x, y := twoArcs(t)
	first := a.request(add(x, 1), add(y, 1))
	a.expect(wire.VerdictYes, a.request(add(x, 1), add(y, 1)), b.expect(wire.VerdictYes, first))
}

func TestAnAttemptIsRememberedWhileItOrAResendCanApply(t *testing.T) {
	a, _, x, _ := twoArcs(t)
	a.Pass(2 * txn.Memory) // a new arc forgets nothing at first
	request := a.request(add(x, 1))
	a.expect(wire.VerdictCommitted, request)
	resend := request
	resend.Born = a.Time.Add(txn.Memory + txn.MaxLead)
	resend.Deadline = resend.Born.Add(txn.MaxLife / 2)
	a.sweepAfter(txn.Memory + txn.MaxLead + txn.MaxLife/2)
	a.expect(wire.VerdictDuplicate, resend)

	far := a.request(add(x, 1))
	far.Deadline = far.Deadline.Add(txn.MaxLife)
	a.expect(wire.VerdictEarly, far)
}

func TestOtherValuesUnderOneIDAreAnotherRequest(t *testing.T) {
	a := newArc(t, ring.Arc{})
	x := a.NameIn(ring.Arc{}, 0)
	send := func(want wire.Verdict, id byte, sealed string, fingerprint int64) {
		request := a.request(wire.Op{Kind: wire.OpAppend, Name: x, Value: wire.Blob("\x01" + sealed), Amount: fingerprint})
		request.ID, request.Deadline = wire.ID{id}, request.Deadline+wire.Time(*a.requests)
		a.expect(want, request)
	}
	send(wire.VerdictCommitted, 1, "milk", 7)
	send(wire.VerdictMismatch, 1, "eggs", 8)
	send(wire.VerdictDuplicate, 1, "milk, sealed again", 7)
	send(wire.VerdictCommitted, 2, "from the first release", 0)
	send(wire.VerdictDuplicate, 2, "its resend", 9)
}

// A file that lacks the first sending's secret takes a mismatch to mean that the write was not applied.
func TestOtherFingerprintsAfterARekeyLeaveTheOutcomeOpen(t *testing.T) {
	for _, rules := range []uint32{3, 4, 5, 6, 7, lineage.Rules} {
		t.Run(fmt.Sprint("first sent under rules ", rules), func(t *testing.T) { resendAfterARekey(t, rules) })
	}
}

func resendAfterARekey(t *testing.T, rules uint32) {
	a, _, x, _ := twoArcs(t)
	a.Rules = rules
	send := func(kind wire.OpKind, fingerprint int64) *wire.Result {
		value := append(wire.Blob{2}, make([]byte, txn.SealBytes)...)
		if fingerprint == 7 { // the others are from a file with only the first secret
			txn.SecretNote(77).Put(value)
		}
		request := a.request(wire.Op{Kind: kind, Name: x, Value: value, Amount: fingerprint})
		request.ID, request.Deadline = wire.ID{1}, request.Deadline+wire.Time(*a.requests)
		return resultOf(a.vote(request))
	}
	require.Equal(t, wire.VerdictCommitted, send(wire.OpAppend, 7).Verdict)
	a.Upgrade()
	resent := send(wire.OpAppend, 8)
	require.Equal(t, wire.VerdictTooOld, resent.Verdict)
	require.Equal(t, wire.VerdictMismatch, txn.VerdictOf(resent))
	require.Equal(t, wire.VerdictMismatch, send(wire.OpPut, 7).Verdict)
	require.Equal(t, wire.VerdictDuplicate, send(wire.OpAppend, 7).Verdict)
}

func TestLocksExcludeEachOther(t *testing.T) {
	_, _, x, y := twoArcs(t)
	appendTo := wire.Op{Kind: wire.OpAppend, Name: x}
	for name, ops := range map[string][2]wire.Op{
		"write and write": {put(x, "1"), put(x, "2")}, "read and add": {get(x), add(x, 1)}, "append and append": {appendTo, appendTo},
	} {
		a, _, _, _ := twoArcs(t)
		a.expect(wire.VerdictYes, a.request(ops[0], get(y)))
		require.Equal(t, wire.VerdictWait, resultOf(a.vote(a.request(ops[1]))).Verdict, name)
	}

	a, _, _, _ := twoArcs(t)
	a.expect(wire.VerdictYes, a.request(add(x, 1), get(y)))
	check := a.request()
	check.Checks = exists(x)
	a.expect(wire.VerdictWait, check) // the pending add may be what makes the key
}

func TestNoListingPassesAnIntent(t *testing.T) {
	a, _, x, y := twoArcs(t)
	a.expect(wire.VerdictYes, a.request(put(x, "1"), get(y)))
	_, ok := txn.Answer(a.State, a.Context.Arc, a.query(wire.Op{Kind: wire.OpScan}))
	require.False(t, ok)
}

func TestAnArcAnswersOnlyForItsOwnKeys(t *testing.T) {
	a, _, _, y := twoArcs(t)
	_, ok := txn.Answer(a.State, a.Context.Arc, a.query(get(y)))
	require.False(t, ok)
}

func TestNoSplitLeavesAnIntentWithoutItsRequest(t *testing.T) {
	a, b, _, y := twoArcs(t)
	eighths := a.Context.Arc.Halves()[0].Halves()
	request := a.request(add(a.NameIn(eighths[0], 0), 1), add(a.NameIn(eighths[1], 0), 1), add(y, 1))
	a.expect(wire.VerdictYes, request)
	lower := testArc{a.Split()[0], a.requests}
	require.Nil(t, lower.Split())
	lower.resolve(request, b.expect(wire.VerdictYes, request))
	require.NotNil(t, lower.Split())
}

func TestEscrowKeepsTheBoundsOfANewAdd(t *testing.T) {
	a, _, x, y := twoArcs(t)
	a.do(add(x, 100))
	a.expect(wire.VerdictYes, a.request(add(x, -60), add(y, 60)))
	a.expect(wire.VerdictWait, a.request(take(x, 50)))
}
