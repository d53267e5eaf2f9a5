package ringcohort

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const pagesInGroup = 5

// slowGroup takes two round trips of 500 ms to list, and three to write.
type slowGroup struct {
	keyBytes int
	// failing is the number of a write that fails.
	failing int

	mu                                 sync.Mutex
	writes, deleted, underWay, busiest int
}

func (g *slowGroup) Names(_ context.Context, _, cursor string, limit int) (page Page, _ error) {
	time.Sleep(time.Second)
	for range limit {
		page.Entries = append(page.Entries, Entry{Key: strings.Repeat("k", g.keyBytes)})
	}
	if len(cursor) < pagesInGroup-1 {
		page.Next = cursor + "."
	}
	return page, nil
}

func (g *slowGroup) Do(_ context.Context, txn Txn) (Reply, error) {
	txn.Ops = slices.DeleteFunc(txn.Ops, func(op Op) bool { return op.Kind != OpDelete })
	g.mu.Lock()
	g.writes++
	g.underWay += len(txn.Ops)
	g.busiest = max(g.busiest, g.underWay)
	fails := g.writes == g.failing
	g.mu.Unlock()
	time.Sleep(1500 * time.Millisecond)
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.underWay -= len(txn.Ops); fails {
		return Reply{}, ErrDenied
	}
	g.deleted += len(txn.Ops)
	return Reply{Results: slices.Repeat([]Result{{Found: true}, {}}, len(txn.Ops))}, nil
}

func TestABulkDeleteHasFewerKeysUnderWayTheLongerTheyAre(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		short, long := &slowGroup{keyBytes: 20}, &slowGroup{keyBytes: MaxKeyBytes}
		for _, g := range []*slowGroup{short, long} {
			count, err := deleteListed(t.Context(), g, "g", "")
			require.NoError(t, err)
			require.Equal(t, pagesInGroup*MaxPageItems, count)
		}
		require.Greater(t, short.busiest, MaxPageItems)
		require.Less(t, long.busiest*MaxKeyBytes, deletingBytes)
	})
}

func TestABulkDeleteThatEndsEarlySaysWhyAndCountsWhatWent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &slowGroup{keyBytes: 20, failing: 3}
		count, err := deleteListed(t.Context(), g, "g", "")
		require.ErrorIs(t, err, ErrDenied)
		require.Zero(t, g.underWay)
		require.Equal(t, g.deleted, count)
		require.Less(t, count, 3*MaxPageItems)

		ctx, stop := context.WithTimeout(t.Context(), 5*time.Second)
		defer stop()
		g = &slowGroup{keyBytes: MaxKeyBytes}
		count, err = deleteListed(ctx, g, "g", "")
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Equal(t, g.deleted, count)
	})
}
