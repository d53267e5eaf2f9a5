package txn_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestNoLeapsCutAMemoryShort(t *testing.T) {
	for _, by := range []time.Duration{40 * time.Minute, 2 * time.Hour, year} {
		for _, splits := range []int{0, 1, 2} {
			a, _, _, _ := twoArcs(t)
			request := a.request(add(a.NameIn(a.Context.Arc.Halves()[1].Halves()[1], 0), 1))
			a.expect(wire.VerdictCommitted, request)
			for range 5 {
				a.Time = a.Time.Add(by)
				a.Commit()
			}
			for range splits {
				a.Commit()
				a.Arc = a.Split()[1]
			}
			a.sweepAfter(80 * time.Minute)
			request.Deadline = a.Time.Add(time.Second)
			a.expect(wire.VerdictDuplicate, request)
			a.sweepAfter(3 * txn.Memory)
			request.Deadline = a.Time.Add(time.Second)
			a.expect(wire.VerdictCommitted, request)
		}
	}
}

func TestAnAttemptFromALeapIsVoidInEveryPartOfTheArc(t *testing.T) {
	for _, noticed := range []bool{true, false} {
		a, _, _, _ := twoArcs(t)
		x := a.NameIn(a.Context.Arc.Halves()[1].Halves()[1], 0)
		var kept wire.Txn
		if leap(func() { kept = a.request(add(x, 1)) }, a); noticed {
			a.Commit()
		}
		a.Arc = a.Split()[1]
		require.Nil(t, a.Split(), "the upper half would not know of the leap")
		a.Commit()
		a.Arc = a.Split()[1]

		a.Time = kept.Deadline
		a.expect(wire.VerdictCommitted, a.inNewEra(kept))
		a.Pass(txn.Memory)
		a.do(add(x, 1))
	}
}

func TestANoFromALeapBarsOnlyItsOwnAttempt(t *testing.T) {
	a, _, x, y := twoArcs(t)
	var refused wire.Txn
	older := a.request(put(x, "1"), put(y, "1"))
	leap(func() {
		older.Deadline = a.Time.Add(time.Second)
		a.expect(wire.VerdictYes, older)
		refused = a.request(put(x, "2"), put(y, "2"))
		a.expect(wire.VerdictRetry, refused)
	}, a)
	resend := refused
	resend.Deadline = a.Time.Add(time.Second)
	resend = a.inNewEra(resend)
	require.Equal(t, resend.Deadline, resultOf(a.expect(wire.VerdictRetry, resend)).Floor, "the key is still locked")

	a.Commit(txn.Unsigned(wire.StepResolve, older, a.Forge(wire.Result{Ticket: wire.Ticket{Body: older.Hash()}, Verdict: wire.VerdictRetry})))
	a.expect(wire.VerdictRetry, resend)
	resend.Deadline++
	a.expect(wire.VerdictYes, resend)
	a.Time = refused.Deadline
	a.expect(wire.VerdictRetry, refused)
}

// Rules 4 do not note which era a refused attempt named, and it may be a later one than the arc's own.
func TestANoFromRules4OutlastsANewEra(t *testing.T) {
	a, _, x, y := twoArcs(t)
	a.Rules = 4
	older, refused := a.request(put(x, "1"), put(y, "1")), a.request(put(x, "2"), put(y, "2"))
	leap(func() {
		older.Deadline, refused.Deadline, refused.Attempt = a.Time.Add(time.Second), a.Time.Add(time.Second), math.MaxUint32
		a.expect(wire.VerdictYes, older)
		a.expect(wire.VerdictRetry, refused)
		a.Upgrade()
		a.Commit(txn.Unsigned(wire.StepResolve, older, a.Forge(wire.Result{Ticket: wire.Ticket{Body: older.Hash()}, Verdict: wire.VerdictRetry})))
	}, a)
	a.Commit()
	a.Time = refused.Deadline
	a.expect(wire.VerdictRetry, refused)
}

// An era's refusals leave no mark, so no part of the arc may lose the era while time can go back to them.
func TestAnEraIsKeptUntilItsEndHasSettled(t *testing.T) {
	a, _, _, _ := twoArcs(t)
	var end wire.Time
	leap(func() { a.Commit(); end = a.Time.Add(txn.MaxLead + txn.MaxLife) }, a)
	a.Commit()
	a.Time = end.Add(-3 * time.Hour)
	a.Pass(3*time.Hour - time.Second)
	a.Time = end.Add(2 * time.Minute)
	a.Commit()
	a.Arc = a.Split()[1]
	require.Nil(t, a.Split(), "the upper half would not know of the era")
}
