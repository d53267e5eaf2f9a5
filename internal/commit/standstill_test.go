package commit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/txn/txntest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// An arc's clocks are a year ahead until that has settled, and are then put right.
func TestAnArcWhoseLeapHasSettledStillForgets(t *testing.T) {
	if openbug.Fails(t, "R62") {
		return
	}
	w, d, x, _ := bank(t)
	a, key := w.arcs[0], wire.Name{Group: x.Group}
	a.wrong = year
	w.await(d, wire.ID{3}, timeout, get(x)) // the client learns of the leap
	for i := range 15 {
		require.Equal(t, Committed, w.await(d, txntest.ID(i), timeout, add(x, 1)).Code)
		w.pass(10 * time.Minute)
	}
	a.wrong = 0
	ops := []wire.Op{{Kind: wire.OpPut, Name: key, Value: wire.Blob("secret")}, get(key), {Kind: wire.OpDelete, Name: key}}
	require.Equal(t, Committed, w.await(w.newDriver(), wire.ID{2}, timeout, ops...).Code)
	w.pass(16 * time.Hour)
	votes, _ := txn.SharedVotes(w.State, a.Context.Arc, nil, txn.MaxOps)
	for _, vote := range votes {
		require.False(t, vote.Values, "a deleted value is still remembered")
	}
}
