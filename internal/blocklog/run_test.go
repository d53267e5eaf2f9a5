package blocklog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/roster/rostertest"
	"github.com/lanternfield/ringcohort/internal/txn"
)

func TestAClosingCohortRunsCertifiedEntriesAndNoProposedOnes(t *testing.T) {
	h := rostertest.New(t, 0)
	h.Cohort.Rules = 3
	stored := h.Add(h.Log.Root(), step(1), h.Put(1, 10))
	fetched, err := h.Log.RunFetched(stored.Hashed, h.Log.Root(), new(int))
	require.NoError(t, err)
	require.Equal(t, stored.Outcome(), fetched.Outcome())
	_, err = h.Log.Check(stored.Hashed, txn.Bodies(stored.Entries), h.Log.Root())
	require.ErrorContains(t, err, "closing")
}

func TestABadRecordUnderFrozenRulesIsOnlyItsArcsFault(t *testing.T) {
	h := rostertest.New(t, 0)
	h.Cohort.Rules = 4
	for _, change := range h.Add(h.Log.Root(), step(1), h.Put(1, 10)).Layer.Changes() {
		h.Disk.Write([]kv.Change{{Key: change.Key, Value: []byte("junk")}})
	}
	defer func() { require.IsType(t, &txn.Fault{}, recover()) }()
	h.Add(h.Log.Root(), step(2), h.Put(1, 10))
}
