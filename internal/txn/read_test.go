package txn_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestAReadLeavesNothingStored(t *testing.T) {
	a, b, x, y := twoArcs(t)
	a.do(put(x, megabyte))
	b.do(put(y, megabyte))
	before := a.stored()
	for _, check := range []wire.Name{x, a.NameIn(a.Context.Arc, 1)} {
		within := a.request(get(x))
		within.Checks = exists(check)
		a.vote(within)
		require.Equal(t, before, a.stored())
	}

	across := a.request(get(x), get(y))
	yes := a.expect(wire.VerdictYes, across)
	require.Equal(t, resultOf(yes).Ops, resultOf(a.expect(wire.VerdictYes, across)).Ops, "a resend reads again")
	a.resolve(across, b.expect(wire.VerdictCommitted, across, yes))
	require.Less(t, a.stored(), before+500)
	a.sweepAfter(txn.MaxLife)
	b.sweepAfter(txn.MaxLife)
	require.Equal(t, before, a.stored())
}

// A second yes would have other values, which a liar could pair with another arc's first.
func TestAReadAcrossArcsGetsOneYesFromEach(t *testing.T) {
	a, b, x, y := twoArcs(t)
	read := a.request(get(x), get(y))
	yes := a.expect(wire.VerdictYes, read)
	a.resolve(read, b.expect(wire.VerdictCommitted, read, yes))
	a.expect(wire.VerdictRetry, read)
	b.expect(wire.VerdictRetry, read, yes)
}

func TestAReadWithinAnArcIsNoVoteOnceThatSplits(t *testing.T) {
	whole := newArc(t, ring.Arc{})
	arcs := ring.Arc{}.Halves()
	x, y := whole.NameIn(arcs[0], 0), whole.NameIn(arcs[1], 0)
	read := whole.request(get(x), get(y))
	read.Checks = exists(x)
	no := whole.expect(wire.VerdictCheckFailed, read)
	whole.do(put(x, "1"))
	yes := whole.expect(wire.VerdictCommitted, read)
	a := testArc{whole.Split()[0], whole.requests}
	a.expect(wire.VerdictYes, read, yes)
	require.Error(t, a.Admit(txn.Unsigned(wire.StepResolve, read, txn.Evidence(&no))))
}

func TestAReadThatRules3VotedOnEndsAfterTheUpgrade(t *testing.T) {
	a, b, x, y := twoArcs(t)
	a.Rules = 3
	pending, refused := a.request(get(x), get(y)), a.request(get(x), get(y))
	refused.Checks = exists(x)
	a.expect(wire.VerdictYes, pending)
	a.expect(wire.VerdictCheckFailed, refused)
	a.Upgrade()
	a.resolve(pending, b.expect(wire.VerdictYes, pending))
	a.do(put(x, "unlocked"))
	a.expect(wire.VerdictCheckFailed, refused)
}

func TestAWriteWithAReadsIDCannotStrandItsLocks(t *testing.T) {
	a, b, x, y := twoArcs(t)
	read := a.request(get(x), get(y))
	a.expect(wire.VerdictYes, read)
	write := a.request(take(wire.Name{Group: x.Group, Key: wire.ID{1}}, 1))
	write.ID = read.ID
	a.expect(wire.VerdictCheckFailed, write)
	a.resolve(read, b.expect(wire.VerdictYes, read))
	a.do(put(x, "unlocked"))
}

// Probes and resolutions are unsigned, so any card can send them in any app's name.
func TestAnUnsignedStepCannotBarARequestID(t *testing.T) {
	a, b, x, y := twoArcs(t)
	payment := a.request(add(x, 30))
	forged := payment
	forged.Ops = []wire.Op{add(x, 1), add(y, 1)}
	b.Pass(time.Minute)
	a.resolve(forged, b.Commit(txn.Unsigned(wire.StepProbe, forged))[0])
	a.expect(wire.VerdictCommitted, payment)
}
