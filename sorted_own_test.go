package ringcohort_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/whole/wholetest"
)

// Each of three transactions falls before or after any of the first reads of changes, in their order.
func TestASortedPageShowsNoHalfOfATransactionInAGroupThatHadOnlyItsOwnKey(t *testing.T) {
	db := wholetest.Ring(t)
	const gaps = 6
	for first := 1; first < gaps; first++ {
		for second := first; second < gaps; second++ {
			for third := second; third < gaps; third++ {
				own := fmt.Sprint("order", first, "-", second, "-", third)
				line := "{" + own + "}line"
				write := func(ops ...ringcohort.Op) {
					_, err := db.Do(t.Context(), ringcohort.Txn{Ops: ops})
					require.NoError(t, err)
				}
				write(ringcohort.Op{Kind: ringcohort.OpPut, Key: own, Value: []byte("draft")})
				gap := 0
				between := func() {
					if gap == first {
						write(ringcohort.Op{Kind: ringcohort.OpDelete, Key: own})
					}
					if gap == second {
						write(ringcohort.Op{Kind: ringcohort.OpPut, Key: own, Value: []byte("filled")}, ringcohort.Op{Kind: ringcohort.OpPut, Key: line, Value: []byte("x")})
					}
					if gap == third {
						write(ringcohort.Op{Kind: ringcohort.OpDelete, Key: own}, ringcohort.Op{Kind: ringcohort.OpDelete, Key: line})
					}
					gap++
				}
				page, err := db.SortedAround(t.Context(), own, between)
				require.NoError(t, err)
				got := ""
				for _, entry := range page.Entries {
					got += string(entry.Value) + ";"
				}
				require.Contains(t, []string{"", "draft;", "filled;x;"}, got, own)
			}
		}
	}
}

func TestASortedPageWhoseOwnKeyChangesOnceFetchesNoOtherValues(t *testing.T) {
	db := wholetest.Ring(t)
	putAll(t, db, "", append(numbered("{club}m%d", ringcohort.MaxTxnKeys+1), "club")...)
	for _, limit := range []int{1, ringcohort.MaxPageItems} {
		reads := 0
		page, err := db.SortedAmid(t.Context(), "club", ringcohort.Range{Limit: limit}, func(values bool) {
			require.False(t, values, "it fetched all of the group's changed values")
			if reads++; reads == 2 { // the first was for the names
				_, err := db.Put(t.Context(), "club", fmt.Append(nil, limit))
				require.NoError(t, err)
			}
		})
		require.NoError(t, err)
		require.Equal(t, fmt.Sprint(limit), string(page.Entries[0].Value))
	}
}
