package ringcohort_test

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/whole/wholetest"
)

func TestASortedPageShowsNoHalfOfATransfer(t *testing.T) {
	db := wholetest.Ring(t)
	putAll(t, db, "", numbered("{s}m%d", 600)...)
	ctx, stop := context.WithCancel(t.Context())
	var payers sync.WaitGroup
	defer payers.Wait()
	defer stop()
	for payer := range 4 {
		payers.Go(func() {
			for i := 0; ctx.Err() == nil; i++ { // the first payees are new keys
				_, _ = db.Do(ctx, ringcohort.Txn{Ops: []ringcohort.Op{
					{Kind: ringcohort.OpAdd, Key: "{s}a", Amount: -1}, {Kind: ringcohort.OpAdd, Key: fmt.Sprint("{s}z", payer, i%50), Amount: 1},
				}})
			}
		})
	}
	for range 30 {
		page, err := db.Sorted(t.Context(), "s", ringcohort.Range{Limit: ringcohort.MaxPageItems})
		require.NoError(t, err)
		require.GreaterOrEqual(t, len(page.Entries), 600)
		var sum int64
		for _, entry := range page.Entries {
			sum += entry.Number
		}
		require.Zero(t, sum)
	}
}
