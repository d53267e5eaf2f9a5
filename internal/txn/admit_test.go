package txn_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestAnEntryHoldsOneBatchAtMost(t *testing.T) {
	a, _, x, _ := twoArcs(t)
	probes := func(n int) wire.Entry {
		return wire.Entry{Step: wire.StepProbe, Signed: wire.Signed{Txns: slices.Repeat([]wire.Txn{a.request(add(x, 1))}, n)}}
	}
	require.NoError(t, a.Admit(probes(txn.MaxBatch)))
	requireReason(t, wire.ReasonInvalid, a.Admit(probes(txn.MaxBatch+1)))
	requireReason(t, wire.ReasonInvalid, a.Admit(probes(0)))

	vote := a.Vote(a.request(add(x, 1)))
	vote.Signed.Bodies = slices.Repeat(vote.Signed.Bodies, txn.MaxBatch+1)
	requireReason(t, wire.ReasonInvalid, a.Admit(vote))
}

func TestAnEntryFitsInABlock(t *testing.T) {
	a, _, x, _ := twoArcs(t)
	big := put(x, megabyte)
	first, second := a.request(big, big, big, big), a.request(big, big, big, big)
	require.NoError(t, a.Admit(a.Vote(first)))
	requireReason(t, wire.ReasonTooLarge, a.Admit(a.Vote(first, second)))
}

func TestOnlyAVoteIsSigned(t *testing.T) {
	a, _, x, _ := twoArcs(t)
	request := a.request(add(x, 1))
	probe, vote := txn.Unsigned(wire.StepProbe, request), a.Vote(request)
	require.NoError(t, a.Admit(probe))
	withGrant, withBodies := probe, probe
	withGrant.Signed.Grant, withBodies.Signed.Bodies = vote.Signed.Grant, vote.Signed.Bodies
	requireReason(t, wire.ReasonInvalid, a.Admit(withGrant))
	requireReason(t, wire.ReasonInvalid, a.Admit(withBodies))
}

func TestAnUnknownStepIsRefused(t *testing.T) {
	a, _, x, _ := twoArcs(t)
	requireReason(t, wire.ReasonInvalid, a.Admit(txn.Unsigned(200, a.request(add(x, 1)))))
}

func TestAChoreIsShortAndNamesOnlyVotes(t *testing.T) {
	a, _, x, _ := twoArcs(t)
	require.NoError(t, a.Admit(txn.Unsigned(wire.StepForget, wire.Txn{})))
	for name, entry := range map[string]wire.Entry{
		"transactions": {Step: wire.StepForget, Signed: wire.Signed{Txns: make([]wire.Txn, 2)}},
		"checks":       txn.Unsigned(wire.StepForget, wire.Txn{Checks: make([]wire.Check, 1)}),
		"ops":          txn.Unsigned(wire.StepForget, wire.Txn{Ops: make([]wire.Op, txn.MaxOps+1)}),
		"evidence":     txn.Unsigned(wire.StepForget, wire.Txn{}, make([]wire.Receipt, 2*txn.MaxKeys+1)...),
	} {
		require.ErrorContains(t, a.Admit(entry), "the chore is too long", name)
	}
	for _, op := range []wire.Op{put(x, "v"), {Kind: wire.OpForget, Label: []byte("no vote's key")}} {
		require.ErrorContains(t, a.Admit(txn.Unsigned(wire.StepForget, wire.Txn{Ops: []wire.Op{op}})), "names no vote")
	}
}

func TestEvidenceHasACommitAndAResult(t *testing.T) {
	a, b, x, y := twoArcs(t)
	request := a.request(add(x, 1), take(y, 1))
	no := b.expect(wire.VerdictCheckFailed, request)
	sound := txn.Evidence(&no)
	require.NoError(t, a.Admit(txn.Unsigned(wire.StepResolve, request, sound)))
	uncommitted, empty := sound, sound
	uncommitted.Cert.Vote.Commit, empty.Results = nil, nil
	for _, evidence := range []wire.Receipt{uncommitted, empty} {
		var err error
		require.NotPanics(t, func() { err = a.Admit(txn.Unsigned(wire.StepResolve, request, sound, evidence)) })
		requireReason(t, wire.ReasonInvalid, err)
	}
}

func TestAQuerysKeysLieInTheArc(t *testing.T) {
	a, _, x, y := twoArcs(t)
	require.NoError(t, txn.AdmitQuery(&a.Grant, a.Context.Arc, a.query(get(x))))
	requireReason(t, wire.ReasonInvalid, txn.AdmitQuery(&a.Grant, a.Context.Arc, a.query(get(y))))
	requireReason(t, wire.ReasonInvalid, txn.AdmitQuery(&a.Grant, a.Context.Arc, a.query(get(x), get(y))))
}
