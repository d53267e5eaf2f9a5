package commit

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/txn/txntest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// standstill has the first arc's clocks a year ahead until that has settled, and then puts them right.
func standstill(t *testing.T) (w *world, x, y wire.Name) {
	w, d, x, y := bank(t)
	w.arcs[0].wrong = year
	w.await(d, wire.ID{3}, timeout, get(x)) // the client learns of the leap
	for i := range 15 {
		require.Equal(t, Committed, w.await(d, txntest.ID(i), timeout, add(x, 1)).Code)
		w.pass(10 * time.Minute)
	}
	w.arcs[0].wrong = 0
	return w, x, y
}

// The other arc's clocks were always right, but a transaction that it shares is dated a year ahead.
func TestAnArcWhoseLeapHasSettledStillForgets(t *testing.T) {
	for _, shared := range []bool{false, true} {
		w, x, y := standstill(t)
		var ops []wire.Op
		for _, name := range map[bool][]wire.Name{false: {x}, true: {x, y}}[shared] {
			key := wire.Name{Group: name.Group}
			ops = append(ops, wire.Op{Kind: wire.OpPut, Name: key, Value: wire.Blob("secret")}, get(key), wire.Op{Kind: wire.OpDelete, Name: key})
		}
		require.Equal(t, Committed, w.await(w.newDriver(), wire.ID{2}, timeout, ops...).Code)
		w.pass(59 * time.Minute)
		require.EqualValues(t, "secret", w.await(w.newDriver(), wire.ID{2}, timeout, ops...).Results[1].Value)
		w.pass(3 * time.Hour) // a purge takes up to 12 hours more
		votes, _ := txn.SharedVotes(w.State, ring.Arc{}, nil, txn.MaxOps)
		for _, vote := range votes {
			require.False(t, vote.Values, "a deleted value is still remembered; shared: %v", shared)
		}
	}
}

// An arc may forget an id only once its attempt cannot be played again.
func TestAnAttemptThatIsPlayedAgainWhileTimeStandsAppliesOnce(t *testing.T) {
	w, x, _ := standstill(t)
	a, h := w.arcs[0], &history{world: w}
	a.seen = nil
	require.Equal(t, Committed, w.await(w.newDriver(), wire.ID{2}, timeout, add(x, 1)).Code)
	votes, balance := slices.DeleteFunc(slices.Clone(a.seen), func(e wire.Entry) bool { return e.Step != wire.StepVote }), w.balance(x)
	require.NotEmpty(t, votes, "set-up")
	h.busy(16*time.Hour, time.Minute)
	for _, vote := range votes {
		h.tick(a)
		a.Commit(vote)
	}
	require.Equal(t, balance, w.balance(x))
}

// Ids count against their app's quota for as long as they are kept.
func TestAnArcWhoseLeapHasSettledForgetsRequestIDs(t *testing.T) {
	if openbug.Fails(t, "R120", "request ids that are kept") {
		return
	}
	w, x, _ := standstill(t)
	require.Equal(t, Committed, w.await(w.newDriver(), wire.ID{2}, timeout, add(x, 1)).Code)
	(&history{world: w}).busy(16*time.Hour, time.Minute)
	var kept int
	w.State.Scan(kv.Prefixed(txn.MemoPrefix), func(key, _ []byte) bool {
		if wire.ID(key[len(key)-len(wire.ID{}):]) == (wire.ID{2}) {
			kept++
		}
		return true
	})
	require.Zero(t, kept, "request ids that are kept")
}
