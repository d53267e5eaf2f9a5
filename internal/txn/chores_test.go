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

func chore() wire.Entry { return txn.Unsigned(wire.StepForget, wire.Txn{}) }

// A block takes 5 ms. One with a chore takes its coordinator 50 ms more, and then its voters.
func TestChoresTakeAQuarterOfTheTimeOnlyWhileThereAreRequests(t *testing.T) {
	const trip, slice = 5 * time.Millisecond, 50 * time.Millisecond
	kinds := map[string]func(a testArc) wire.Entry{
		"the arc's own": func(a testArc) wire.Entry { return txn.Unsigned(wire.StepForget, a.request()) },
		"deletes in bulk": func(a testArc) wire.Entry {
			var ops []wire.Op
			for i := range txn.MaxKeys {
				ops = append(ops, remove(wire.Name{Group: txntest.ID(1), Key: txntest.ID(i)}))
			}
			return a.Vote(a.request(ops...))
		},
	}
	for name, kind := range kinds {
		for _, busy := range []bool{false, true} {
			a, pool := newArc(t, ring.Arc{}), txn.NewPool()
			var now, spent time.Duration
			for ; now < 3*time.Second; now += trip {
				if pool.Len() == 0 {
					require.NoError(t, pool.Add(kind(a), now))
				}
				if busy {
					require.NoError(t, pool.Add(a.Vote(a.request(put(names[0], "v"))), now))
				}
				results, took := len(a.Fill(pool, now)), trip
				require.NotZero(t, results, "a request never waits for a chore's rest")
				if pool.Len() == 0 {
					took, now, spent = took+slice, now+2*slice, spent+2*slice
				}
				pool.Pace(took, trip)
			}
			require.InDelta(t, map[bool]float64{true: 0.25, false: 0.95}[busy], float64(spent)/float64(now), 0.03, name)
		}
	}
}

func TestOnlyChoresGoOnWithARebuild(t *testing.T) {
	whole, lower := newArc(t, ring.Arc{}), ring.Arc{}.Halves()[0]
	for i := range 200 {
		var ops []wire.Op
		for j := range 100 {
			ops = append(ops, put(wire.Name{Group: txntest.ID(i), Key: txntest.ID(j)}, "v"))
		}
		whole.do(ops...)
	}
	for whole.Split() == nil {
		whole.Commit(txn.Unsigned(wire.StepCensus, wire.Txn{}))
	}
	a := testArc{whole.Split()[0], whole.requests}
	for range 20 {
		a.do(put(a.NameIn(lower, 0), "v"))
	}
	require.True(t, txn.BuildsIndex(a.State, lower))
	for range 20 {
		a.Commit(chore())
	}
	require.False(t, txn.BuildsIndex(a.State, lower))
}
