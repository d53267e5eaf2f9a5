package txn_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/txn/txntest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestVotersCheckACoordinatorsClock(t *testing.T) {
	const now = txntest.Epoch
	reading := func(off time.Duration) wire.Entry { return txn.Unsigned(wire.StepClock, wire.Txn{Born: now.Add(off)}) }
	probe, chore := txn.Unsigned(wire.StepProbe, wire.Txn{}), txn.Unsigned(wire.StepForget, wire.Txn{Ops: make([]wire.Op, 1)})
	for name, c := range map[string]struct {
		entries []wire.Entry
		taken   bool
	}{
		"near":             {[]wire.Entry{reading(time.Minute), probe}, true},
		"ahead":            {[]wire.Entry{reading(7 * time.Minute), probe}, false},
		"behind":           {[]wire.Entry{reading(-7 * time.Minute), probe}, false},
		"not first":        {[]wire.Entry{reading(0), reading(0)}, false},
		"none for a probe": {[]wire.Entry{probe}, false},
		"none for a chore": {[]wire.Entry{chore}, false},
	} {
		err := txn.CheckClock(&wire.Block{Time: now.Add(time.Hour), Entries: c.entries}, now)
		require.Equal(t, c.taken, err == nil, name)
	}
	require.Error(t, newArc(t, ring.Arc{}).Admit(reading(0)), "nobody can submit one")
}

// Chores come all the time, as a lying voter may send them.
func TestValuesInAStandingArcGoAfterTheirHourAndTheIDStays(t *testing.T) {
	a, _, x, _ := twoArcs(t)
	a.do(put(x, "secret"))
	request := a.request(get(x), remove(x), add(a.NameIn(a.Context.Arc, 1), 1))
	a.expect(wire.VerdictCommitted, request)
	votes, _ := txn.SharedVotes(a.State, a.Context.Arc, nil, txn.MaxOps)
	require.Len(t, votes, 1)

	for minute := range 100 {
		a.Clock = a.Time.Add(time.Duration(minute)*time.Minute - 1000*time.Hour)
		pool := txn.NewPool()
		require.NoError(t, pool.Add(txn.Unsigned(wire.StepForget, wire.Txn{Ops: []wire.Op{votes[0].Forget}}), 0))
		a.Fill(pool, 0)
		request.Attempt++
		got := resultOf(a.expect(wire.VerdictDuplicate, request)).Ops[0]
		require.Equal(t, minute < 91, string(got.Value) == "secret", "minute %d", minute)
		require.Equal(t, minute >= 91, got.TooLarge, "minute %d", minute)
	}
	require.EqualValues(t, 1, a.read(get(a.NameIn(a.Context.Arc, 1))).Number)
}
