package txn_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	loanQuota = 4 << 20
	// quarter is each arc's share, in parts.
	quarter = txn.WholeQuota / 4
)

// lenders gives two of four arcs, and an app with a quota.
func lenders(t *testing.T) (a, b testArc) {
	a = newArc(t, ring.Divide(2)[0])
	a.Carry(wire.Card{Role: wire.RoleApp, Key: a.Signer.Key(), App: wire.ID{7}, QuotaBytes: loanQuota, WholeRing: true})
	return a, testArc{a.NewArc(ring.Divide(2)[1]), a.requests}
}

func (a testArc) group(n int) wire.ID { return a.NameIn(a.Context.Arc, n).Group }

func (a testArc) room() int64 {
	return resultOf(a.expect(wire.VerdictRead, a.request(txn.AskRoom(a.group(0))...))).Ops[0].Number
}

func TestALoanMovesRoomAndItsRepaymentLeavesNothing(t *testing.T) {
	a, b := lenders(t)
	lend := func(from, to testArc) {
		loan := from.request(txn.Lend(from.group(0), to.group(0), quarter/2)...)
		from.resolve(loan, to.expect(wire.VerdictCommitted, loan, from.expect(wire.VerdictYes, loan)))
	}
	lend(a, b)
	require.InDelta(t, loanQuota/8, a.room(), 100)
	require.InDelta(t, loanQuota*3/8, b.room(), 100)
	a.expect(wire.VerdictFull, a.request(put(a.NameIn(a.Context.Arc, 1), string(make([]byte, loanQuota/8)))))
	lend(b, a)
	require.EqualValues(t, loanQuota/4, a.room())
	require.EqualValues(t, loanQuota/4, b.room())
}

func TestAnArcLendsOnlyWhatIsFreeAndKeepsAnEighth(t *testing.T) {
	a, b := lenders(t)
	lend := func(n int, parts int64) wire.Txn { return a.request(txn.Lend(a.group(n), b.group(n), parts)...) }
	a.expect(wire.VerdictFull, lend(0, quarter*7/8+1))
	pending := lend(0, quarter/2)
	a.expect(wire.VerdictYes, pending)
	a.expect(wire.VerdictFull, lend(1, quarter/2))
	a.resolve(pending, b.Forge(wire.Result{Ticket: wire.Ticket{Body: pending.Hash(), Step: wire.StepVote}, Verdict: wire.VerdictRetry}))
	require.EqualValues(t, loanQuota/4, a.room())

	a.do(put(a.NameIn(a.Context.Arc, 5), string(make([]byte, loanQuota/8))))
	a.expect(wire.VerdictFull, lend(2, quarter/2))
	a.expect(wire.VerdictYes, lend(2, quarter/4))
}

// The lender's voters sign a yes to anything.
func TestALyingArcLendsNoMoreThanItsShare(t *testing.T) {
	a, b := lenders(t)
	borrow := func(n int, want wire.Verdict) {
		loan := a.request(txn.Lend(b.group(n), a.group(n), quarter/2)...)
		a.expect(want, loan, b.Forge(wire.Result{Ticket: wire.Ticket{Body: loan.Hash(), Step: wire.StepVote}, Verdict: wire.VerdictYes}))
	}
	borrow(0, wire.VerdictCommitted)
	a.expect(wire.VerdictYes, a.request(txn.Lend(b.group(1), a.group(1), quarter/2)...))
	borrow(2, wire.VerdictFull)
}

func TestOnlyACardWithAQuotaForTheWholeRingLends(t *testing.T) {
	for _, quota := range []uint64{0, loanQuota} {
		a, b := lenders(t)
		a.Become(wire.ID{7}, quota)
		a.expect(wire.VerdictFull, a.request(txn.Lend(b.group(0), a.group(0), 1)...))
	}
}

func TestALoanThatDoesNotBalanceIsNotAdmitted(t *testing.T) {
	a, b := lenders(t)
	good := txn.Lend(b.group(0), a.group(0), 5)
	require.NoError(t, a.Admit(a.Vote(a.request(good...))))
	for name, ops := range map[string][]wire.Op{
		"one end":       good[1:],
		"unequal ends":  {txn.Lend(b.group(0), a.group(0), 1)[0], good[1]},
		"another group": {txn.Lend(b.group(1), a.group(0), 5)[0], good[1]},
		"with a put":    {good[0], good[1], put(a.NameIn(a.Context.Arc, 0), "v")},
		"too much":      txn.Lend(b.group(0), a.group(0), txn.WholeQuota+1),
	} {
		require.Error(t, a.Admit(a.Vote(a.request(ops...))), name)
	}
}

func TestOnlyWhatABorrowerDoesNotOweIsWrittenOff(t *testing.T) {
	a, b := lenders(t)
	from, to := a.group(0), b.group(0)
	loan := a.request(txn.Lend(from, to, quarter/2)...)
	yes := a.expect(wire.VerdictYes, loan)
	b.expect(wire.VerdictYes, loan)
	require.EqualValues(t, quarter/2, resultOf(b.expect(wire.VerdictRead, b.request(txn.AskDebt(from, to)...))).Ops[0].Number)
	for _, arc := range []testArc{a, b} {
		require.False(t, resultOf(arc.Commit(arc.Vote(arc.request(txn.WriteOff(from, to, 0)...)))[0]).Verdict.Yes(), "a loan is half done")
	}
	a.resolve(loan, b.expect(wire.VerdictYes, loan))
	b.resolve(loan, yes)
	b.expect(wire.VerdictCheckFailed, b.request(txn.WriteOff(from, to, quarter/2-1)...))

	// The borrower's end of this one is lost.
	lost := a.request(txn.Lend(from, to, quarter/4)...)
	a.expect(wire.VerdictCommitted, lost, b.Forge(wire.Result{Ticket: wire.Ticket{Body: lost.Hash(), Step: wire.StepVote}, Verdict: wire.VerdictYes}))
	writeOff := a.request(txn.WriteOff(from, to, quarter/2)...)
	agreed := b.expect(wire.VerdictYes, writeOff)
	require.False(t, resultOf(b.Commit(b.Vote(b.request(txn.Lend(from, to, 1)...)))[0]).Verdict.Yes(), "the debt grows meanwhile")
	b.resolve(writeOff, a.expect(wire.VerdictCommitted, writeOff, agreed))
	require.InDelta(t, loanQuota/8, a.room(), 100)
	require.InDelta(t, loanQuota*3/8, b.room(), 100)
}

func TestAWriteOffWhoseEndsDifferIsNotAdmitted(t *testing.T) {
	a, b := lenders(t)
	for name, spoil := range map[string]func(ops []wire.Op) []wire.Op{
		"one end":         func(ops []wire.Op) []wire.Op { return ops[:1] },
		"a looser check":  func(ops []wire.Op) []wire.Op { ops[1].Min = new(int64(-6)); return ops },
		"no check":        func(ops []wire.Op) []wire.Op { ops[1].Min = nil; return ops },
		"another counter": func(ops []wire.Op) []wire.Op { ops[1].Name.Key = a.group(1); return ops },
		"with an amount":  func(ops []wire.Op) []wire.Op { ops[0].Amount = -1; return ops },
		"below nothing":   func([]wire.Op) []wire.Op { return txn.WriteOff(a.group(0), b.group(0), -1) },
	} {
		require.Error(t, txn.Validate(new(a.request(spoil(txn.WriteOff(a.group(0), b.group(0), 5))...))), name)
	}
}

func TestARestoreMayBorrowAllOfAnEmptyArcsShare(t *testing.T) {
	a, b := lenders(t)
	a.expect(wire.VerdictFull, a.request(txn.Lend(a.group(0), b.group(0), quarter)...))
	a.expect(wire.VerdictYes, a.request(txn.WithMargin(txn.Lend(a.group(0), b.group(0), quarter))...))
}

func TestAnAppThatIsOverALoweredQuotaGrowsInNoArc(t *testing.T) {
	if openbug.Fails(t, "ST8", "expected: 0x5") {
		return
	}
	a, b := lenders(t)
	a.do(put(a.NameIn(a.Context.Arc, 0), string(make([]byte, loanQuota/5))))
	lowered := a.Grant.Card
	lowered.QuotaBytes = loanQuota / 6
	a.Carry(lowered)
	b.expect(wire.VerdictFull, b.request(put(b.NameIn(b.Context.Arc, 0), string(make([]byte, loanQuota/30)))))
}
