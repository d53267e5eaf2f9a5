package ringcohort_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/whole/wholetest"
)

func TestASortedPageOfBusyKeysFetchesNoOtherValues(t *testing.T) {
	db := wholetest.Ring(t)
	pay := func(t *testing.T, from, to string, also ...ringcohort.Op) {
		_, err := db.Do(t.Context(), ringcohort.Txn{Ops: append([]ringcohort.Op{
			{Kind: ringcohort.OpAdd, Key: from, Amount: -1}, {Kind: ringcohort.OpAdd, Key: to, Amount: 1},
		}, also...)})
		require.NoError(t, err)
	}
	for group, c := range map[string]struct {
		still      int
		payee      func(read int) int
		wantValues bool
	}{
		"few":      {10, func(int) int { return 0 }, false},
		"many":     {300, func(int) int { return 0 }, false},
		"onenew":   {10, func(read int) int { return min(read, 2) }, false},
		"everynew": {10, func(read int) int { return read }, true},
	} {
		t.Run(group, func(t *testing.T) {
			prefix := "{" + group + "}score/"
			putAll(t, db, "", numbered(prefix+"m%d", c.still)...)
			reads, fetchedValues := 0, false
			page, err := db.SortedAmid(t.Context(), group, ringcohort.Range{Prefix: prefix, Limit: ringcohort.MaxPageItems}, func(values bool) {
				reads, fetchedValues = reads+1, fetchedValues || values
				pay(t, prefix+"a", fmt.Sprint(prefix, "z", c.payee(reads)), ringcohort.Op{Kind: ringcohort.OpPut, Key: "{" + group + "}photo"})
			})
			require.NoError(t, err)
			require.Equal(t, c.wantValues, fetchedValues)
			require.Greater(t, len(page.Entries), c.still+1)
			var sum int64
			for _, entry := range page.Entries {
				sum += entry.Number
			}
			require.Zero(t, sum)
		})
	}
}

func TestASortedPageWithMoreBusyKeysThanOneReadTakesFetchesNoOtherValues(t *testing.T) {
	if openbug.Fails(t, "CL21", "it fetched all of the group's changed values") {
		return
	}
	db, keys := wholetest.Ring(t), numbered("{club}score/m%d", ringcohort.MaxTxnKeys+1)
	putAll(t, db, "", keys...)
	reads, fetchedValues := 0, false
	page, err := db.SortedAmid(t.Context(), "club", ringcohort.Range{Prefix: "{club}score/", Limit: ringcohort.MaxPageItems}, func(values bool) {
		if reads, fetchedValues = reads+1, fetchedValues || values; reads == 2 { // the first was for the names
			putAll(t, db, "", append(keys, "{club}photo")...)
		}
	})
	require.NoError(t, err)
	require.Len(t, page.Entries, len(keys))
	require.False(t, fetchedValues, "it fetched all of the group's changed values")
}

func TestOneWriteOfAGroupsOwnKeyMakesSortedFetchNoOtherValues(t *testing.T) {
	db := wholetest.Ring(t)
	putAll(t, db, "", "club", "{club}member")
	reads, fetchedValues := 0, false
	page, err := db.SortedAmid(t.Context(), "club", ringcohort.Range{Limit: 1}, func(values bool) {
		if reads, fetchedValues = reads+1, fetchedValues || values; reads == 2 { // the first was for the names
			putAll(t, db, "", "club", "{club}photo")
		}
	})
	require.NoError(t, err)
	require.Len(t, page.Entries, 1)
	require.False(t, fetchedValues, "it fetched all of the group's changed values")
}
