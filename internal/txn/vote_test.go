package txn_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestEscrowSaysYesOnTheWorstOutcomeAndNoOnTheBest(t *testing.T) {
	a, b, x, y := twoArcs(t)
	a.do(add(x, 100))
	first, second := a.request(take(x, 60), add(y, 60)), a.request(take(x, 30), add(y, 30))
	a.expect(wire.VerdictYes, first)
	require.Zero(t, resultOf(a.expect(wire.VerdictYes, second)).Ops[0].Version, "an add in escrow has no balance")
	a.expect(wire.VerdictCheckFailed, a.request(take(x, 101)))
	undecided := a.request(take(x, 50))
	a.expect(wire.VerdictWait, undecided)
	a.expect(wire.VerdictWait, a.request(add(x, -11))) // it has no bound, but would break the others'

	b.Time = b.Time.Add(time.Minute)
	a.resolve(first, b.expect(wire.VerdictLate, first))
	a.expect(wire.VerdictCommitted, undecided)
	a.expect(wire.VerdictRetry, first)
}

func TestTheLastArcHoldsNoIntent(t *testing.T) {
	a, b, x, y := twoArcs(t)
	request := a.request(put(x, "1"), put(y, "2"))
	yes := a.expect(wire.VerdictYes, request)
	last := b.expect(wire.VerdictCommitted, request, yes)
	require.EqualValues(t, "2", b.read(get(y)).Value)
	_, ok := txn.Answer(a.State, a.Context.Arc, a.query(get(x)))
	require.False(t, ok)
	a.resolve(request, last)
	require.Equal(t, resultOf(yes).Ops[0].Version, a.read(get(x)).Version)
}

func TestAnAbsentKeyIsLockedToo(t *testing.T) {
	a, _, x, y := twoArcs(t)
	oldest, reader := a.request(put(x, "1"), get(y)), a.request(get(x), put(y, "1"))
	a.expect(wire.VerdictYes, reader)
	a.expect(wire.VerdictWait, oldest)
	a.expect(wire.VerdictRetry, a.request(put(x, "1"), get(y)))
	a.expect(wire.VerdictRetry, a.request(get(x), get(y))) // it would keep the oldest waiting
}

func TestTwoSealingsOfOneRequestApplyOnce(t *testing.T) {
	a, b, x, y := twoArcs(t)
	one := a.request(put(x, "sealed"), add(y, 1))
	other := one
	other.Born, other.Ops = one.Born+1, []wire.Op{put(x, "sealed again"), add(y, 1)}
	a.expect(wire.VerdictYes, one)
	b.expect(wire.VerdictYes, other)
	b.expect(wire.VerdictWait, one)
	other.Deadline-- // a refusal of this one bars no later deadline
	no := a.expect(wire.VerdictRetry, other)
	other.Deadline++
	require.Error(t, b.Admit(txn.Unsigned(wire.StepResolve, other, txn.Evidence(&no))), "the no is about another attempt")
	b.resolve(other, a.expect(wire.VerdictRetry, other))
	b.expect(wire.VerdictRetry, one)
	a.resolve(one, b.vote(one))

	one.Deadline++
	yes := a.expect(wire.VerdictYes, one)
	a.resolve(one, b.expect(wire.VerdictCommitted, one, yes))
	require.Equal(t, resultOf(yes).Ops[0].Version, resultOf(a.expect(wire.VerdictDuplicate, other)).Ops[0].Version)
	other.Ops[1].Amount = 2
	b.expect(wire.VerdictMismatch, other)
	require.EqualValues(t, 1, b.read(get(y)).Number)
}

func TestAFailedCheckIsTheRequestsOutcome(t *testing.T) {
	a, _, x, _ := twoArcs(t)
	request := a.request(take(x, 5))
	a.expect(wire.VerdictCheckFailed, request)
	a.do(add(x, 5))
	request.Deadline++
	a.expect(wire.VerdictCheckFailed, request)
}

func TestAYesIsKeptUntilEveryArcHasResolvedIt(t *testing.T) {
	a, b, x, y := twoArcs(t)
	request := a.request(add(x, 1), add(y, 1))
	last := b.expect(wire.VerdictCommitted, request, a.expect(wire.VerdictYes, request))
	a.Pass(9 * time.Hour)
	b.Pass(9 * time.Hour)
	forget := func() {
		votes, _ := txn.SharedVotes(b.State, b.Context.Arc, nil, 10)
		horizon := a.Commit(txn.Unsigned(wire.StepHorizon, wire.Txn{}))[0]
		b.Commit(txn.Unsigned(wire.StepForget, wire.Txn{Ops: []wire.Op{votes[0].Forget}}, txn.Evidence(&horizon)))
		for range 100 {
			b.Commit()
		}
	}
	forget()
	b.expect(wire.VerdictCommitted, request)
	a.resolve(request, last)
	forget()
	b.expect(wire.VerdictTooOld, request)
	require.EqualValues(t, 1, b.read(get(y)).Number)
}

func TestAWaitingReadHoldsBackNewIntentsForAWhile(t *testing.T) {
	a, _, x, y := twoArcs(t)
	older := a.request(add(x, 1), add(y, 1))
	a.expect(wire.VerdictYes, a.request(add(x, 1), add(y, 1)))
	pool, read := txn.NewPool(), a.query(get(x))
	require.NoError(t, pool.Add(a.Vote(a.request(add(x, 1), add(y, 1)), older), 0))
	taken := a.Fill(pool, 0, read)
	require.Len(t, taken, 1)
	require.Equal(t, older.ID, resultOf(taken[0]).ID)
	require.Empty(t, a.Fill(pool, 1100*time.Millisecond, read))
	require.Len(t, a.Fill(pool, 1200*time.Millisecond, read), 1)
	require.Zero(t, pool.Len())
}

func TestAYesCoversOnlyItsOwnArc(t *testing.T) {
	a, b, x, _ := twoArcs(t)
	halves := b.Split()
	b, c := testArc{halves[0], a.requests}, testArc{halves[1], a.requests}
	request := a.request(add(x, 1), add(b.NameIn(b.Context.Arc, 0), 1), add(c.NameIn(c.Context.Arc, 0), 1))
	first := a.expect(wire.VerdictYes, request)
	second := b.expect(wire.VerdictYes, request, first)
	require.Error(t, a.Admit(txn.Unsigned(wire.StepResolve, request, txn.Evidence(&second))))
	c.expect(wire.VerdictCommitted, request, first, second)
}

func TestAReaderCannotMakeAnArcRememberItForEver(t *testing.T) {
	a, _, x, _ := twoArcs(t)
	a.do(put(x, "large"))
	read := a.request(get(x))
	read.Checks, read.Born = []wire.Check{{Kind: wire.CheckExists, Name: x}}, 1<<60
	before := a.stored()
	a.expect(wire.VerdictCommitted, read)
	require.Equal(t, before, a.stored())
}

func TestAResendFromAFastClockCannotApplyLater(t *testing.T) {
	a, _, x, _ := twoArcs(t)
	first := a.request(add(x, 1))
	a.expect(wire.VerdictCommitted, first)
	early := first
	early.Born, early.Deadline = first.Born.Add(48*time.Hour), first.Deadline.Add(48*time.Hour)
	a.expect(wire.VerdictEarly, early)
	corrected := early
	corrected.Attempt, corrected.Deadline = 1, first.Deadline
	a.expect(wire.VerdictDuplicate, corrected)

	a.Pass(48 * time.Hour)
	a.expect(wire.VerdictDuplicate, early)
}

// Stored blocks are run again after an upgrade, and must give the versions that were signed.
func TestAResolutionUsesUpOneVersion(t *testing.T) {
	a, b, x, y := twoArcs(t)
	request := a.request(add(x, 1), add(y, 1))
	a.expect(wire.VerdictYes, request)
	yes := b.expect(wire.VerdictYes, request)
	receipts := a.Commit(txn.Unsigned(wire.StepResolve, request, txn.Evidence(&yes)), a.Vote(a.request(add(x, 1))))
	require.Equal(t, a.Height<<16+2, resultOf(receipts[1]).Ops[0].Version)
}

func TestRequestsThatWereBornTogetherKeepOneOrder(t *testing.T) {
	for attempt := range uint32(20) {
		a, _, x, y := twoArcs(t)
		first, second := a.request(put(x, "1"), get(y)), a.request(put(x, "2"), get(y))
		second.Born, second.Attempt = first.Born, attempt
		a.expect(wire.VerdictYes, second)
		a.expect(wire.VerdictWait, first)
	}
}

// If each refused write kept readers off, honest reads and transfers would keep refusing each other.
func TestAWriteKeepsReadersOffOnlyOnceItHasBeenRefusedOften(t *testing.T) {
	a, _, x, y := twoArcs(t)
	a.expect(wire.VerdictYes, a.request(get(x), get(y)))
	write := a.request(add(x, 1), add(y, 1))
	for write.Attempt = 1; write.Attempt <= 5; write.Attempt++ {
		write.Deadline++
		a.expect(wire.VerdictRetry, write)
		want := wire.VerdictYes
		if write.Attempt == 5 {
			want = wire.VerdictRetry
		}
		a.expect(want, a.request(get(x), get(y)))
	}
}

// Such an attempt's number is its era, and says nothing of how often it has been refused.
func TestAWriteThatNamesAnEraKeepsReadersOffOnlyOnceItIsOld(t *testing.T) {
	a, _, x, y := twoArcs(t)
	a.expect(wire.VerdictYes, a.request(get(x), get(y)))
	write := a.request(add(x, 1), add(y, 1))
	write.Attempt = 1 << 30
	a.expect(wire.VerdictRetry, write)
	a.expect(wire.VerdictYes, a.request(get(x), get(y)))
	a.Pass(2 * time.Second)
	write.Deadline += 2000
	a.expect(wire.VerdictRetry, write)
	a.expect(wire.VerdictRetry, a.request(get(x), get(y)))
}
