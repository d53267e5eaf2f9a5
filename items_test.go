package ringcohort_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/whole/wholetest"
)

func TestAReaderThatPagesAndTrimsSeesEachPaymentOnce(t *testing.T) {
	const payers, each = 8, 10
	db := wholetest.Ring(t)
	var paying sync.WaitGroup
	for payer := range payers {
		paying.Go(func() {
			for i := range each {
				_, err := db.Do(t.Context(), ringcohort.Txn{Ops: []ringcohort.Op{
					{Kind: ringcohort.OpAdd, Key: fmt.Sprint(payer), Amount: -1},
					{Kind: ringcohort.OpInsert, Key: "history", Value: fmt.Append(nil, payer, i)},
				}})
				assert.NoError(t, err)
			}
		})
	}
	paid := make(chan bool, 1)
	go func() { paying.Wait(); paid <- true }()
	seen := map[string]bool{}
	for cursor, more := uint64(0), true; more; {
		more = len(paid) == 0
		page, err := db.Items(t.Context(), ringcohort.Op{Key: "history", Item: cursor, Limit: 7})
		if err != nil {
			require.ErrorIs(t, err, ringcohort.ErrNotFound)
			continue
		}
		for _, entry := range page.Items {
			require.False(t, seen[string(entry.Value)])
			seen[string(entry.Value)], cursor, more = true, entry.ID, true
		}
		_, err = db.Trim(t.Context(), "history", cursor)
		require.NoError(t, err)
	}
	require.Len(t, seen, payers*each)
}

func TestACappedListKeepsItsNewest(t *testing.T) {
	db := wholetest.Ring(t)
	for i := range 3 {
		_, err := db.Append(t.Context(), "chat", fmt.Append(nil, i), ringcohort.Keep(2))
		require.NoError(t, err)
	}
	_, err := db.Append(t.Context(), "chat", nil, ringcohort.Keep(0))
	require.ErrorIs(t, err, ringcohort.ErrInvalid)
	got, err := db.Tail(t.Context(), "chat", 1)
	require.NoError(t, err)
	require.Equal(t, []any{"2", int64(2), true}, []any{string(got.Items[0].Value), got.Number, got.More})
}
