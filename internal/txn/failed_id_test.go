package txn_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// reuse is another request under the same id.
func reuse(first wire.Txn, ops ...wire.Op) wire.Txn {
	first.Ops, first.Checks = ops, nil
	return resend(first)
}

func resend(t wire.Txn) wire.Txn {
	t.Attempt++
	t.Deadline++
	return t
}

func TestAFailedRequestsIDIsRememberedAtEachPositionOfItsArc(t *testing.T) {
	a, _, x, _ := twoArcs(t)
	z := a.NameIn(a.Context.Arc, 1)
	unfunded := a.request(take(x, 5), add(z, 5))
	a.expect(wire.VerdictCheckFailed, unfunded)
	a.expect(wire.VerdictMismatch, reuse(unfunded, add(x, 1)))
	a.expect(wire.VerdictMismatch, reuse(unfunded, add(z, 1)))
}

func TestAnArcThatSaidYesRemembersThatTheRequestFailedElsewhere(t *testing.T) {
	a, b, x, y := twoArcs(t)
	unfunded := a.request(take(x, 5), add(y, 5))
	b.expect(wire.VerdictYes, unfunded)
	b.resolve(unfunded, a.expect(wire.VerdictCheckFailed, unfunded))
	b.expect(wire.VerdictMismatch, reuse(unfunded, add(y, 1)))
	b.expect(wire.VerdictCheckFailed, resend(resend(unfunded)))
	require.Equal(t, wire.KindAbsent, b.read(get(y)).Kind)
}

func TestArcsThatFailForDifferentReasonsRepeatTheOneThatTheClientHeard(t *testing.T) {
	a, b, x, y := twoArcs(t)
	b.do(put(y, "no counter"))
	twice := a.request(take(x, 5), add(y, 5))
	b.expect(wire.VerdictWrongKind, twice)
	b.resolve(twice, a.expect(wire.VerdictCheckFailed, twice))
	b.expect(wire.VerdictCheckFailed, resend(twice))
}

// A captured arc can certify a failure of a request that no app made.
func TestAnotherArcsWordAloneUsesUpNoID(t *testing.T) {
	a, b, x, y := twoArcs(t)
	invented := a.request(take(x, 5), add(y, 5))
	b.resolve(invented, a.expect(wire.VerdictCheckFailed, invented))
	b.expect(wire.VerdictCommitted, reuse(invented, add(y, 1)))
}

// The client asks the arc of a busy key last, and so only with the failure once another has refused.
func TestAnArcThatWasNeverAskedRemembersAFailedRequestsID(t *testing.T) {
	for _, resolvedFirst := range []bool{false, true} {
		a, b, x, y := twoArcs(t)
		unfunded := a.request(take(x, 5), add(y, 5))
		failed := a.expect(wire.VerdictCheckFailed, unfunded)
		if resolvedFirst {
			require.True(t, txn.WantsRequest(resultOf(b.Commit(txn.Unsigned(wire.StepResolve, unfunded, txn.Evidence(&failed)))[0])))
		}
		b.expect(wire.VerdictCheckFailed, unfunded, failed)
		b.expect(wire.VerdictMismatch, reuse(unfunded, add(y, 1)))
		b.expect(wire.VerdictCheckFailed, resend(resend(unfunded)))
	}
}

// A captured arc can keep a signed request, and certify its failure whenever it likes.
func TestAFailureUsesUpNoIDOnceItsAttemptIsLate(t *testing.T) {
	a, b, x, y := twoArcs(t)
	kept := a.request(take(x, 5), add(y, 5))
	b.Pass(txn.MaxLife)
	b.expect(wire.VerdictLate, kept, a.Forge(voteOn(kept, wire.VerdictCheckFailed)))
	kept.Deadline = b.Time
	b.expect(wire.VerdictCommitted, reuse(kept, add(y, 1)))
}

func TestAFailureDisplacesNoOtherAttemptsYes(t *testing.T) {
	a, b, x, y := twoArcs(t)
	first := a.request(add(x, 5), add(y, 5))
	second := resend(first)
	lie := a.Forge(voteOn(second, wire.VerdictCheckFailed))
	b.expect(wire.VerdictYes, first)
	b.expect(wire.VerdictRetry, second, lie)
	b.resolve(first, a.expect(wire.VerdictYes, first))
	b.expect(wire.VerdictDuplicate, second, lie)
	require.EqualValues(t, 5, b.read(get(y)).Number)
}
