package blocklog_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/legacy"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/roster/rostertest"
	"github.com/lanternfield/ringcohort/internal/safety"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestAClosingCohortRunsCertifiedEntriesAndNoProposedOnes(t *testing.T) {
	for rules := uint32(3); rules < lineage.LiveRules; rules++ {
		h := rostertest.New(t, 0)
		h.Cohort.Rules = rules
		stored := h.Add(h.Log.Root(), step(1), h.Put(1, 10))
		fetched, err := h.Log.RunFetched(stored.Hashed, h.Log.Root(), new(int))
		require.NoError(t, err)
		require.Equal(t, stored.Outcome(), fetched.Outcome())
		_, err = h.Log.Check(stored.Hashed, txn.Digests{Bodies: txn.Bodies(stored.Entries)}, h.Log.Root())
		require.ErrorContains(t, err, "closing")
	}
}

func TestABadRecordUnderFrozenRulesIsOnlyItsArcsFault(t *testing.T) {
	for _, rules := range []uint32{4, 7} {
		t.Run(fmt.Sprint("rules ", rules), func(t *testing.T) { runOnJunk(t, rules) })
	}
}

func runOnJunk(t *testing.T, rules uint32) {
	h := rostertest.New(t, 0)
	h.Cohort.Rules = rules
	for _, change := range h.Add(h.Log.Root(), step(1), h.Put(1, 10)).Layer.Changes() {
		h.Disk.Write([]kv.Change{{Key: change.Key, Value: []byte("junk")}})
	}
	defer func() { require.IsType(t, &txn.Fault{}, recover()) }()
	h.Add(h.Log.Root(), step(2), h.Put(1, 10))
}

func TestFrozenRulesRefuseAnEntryWithItsSignersWord(t *testing.T) {
	for rules := uint32(3); rules < lineage.LiveRules; rules++ {
		h := rostertest.New(t, 0)
		h.Cohort.Rules = rules
		worded, locked := h.Put(1, 10), h.Put(1, 10)
		worded.Signed.Words, locked.Signed.Txns[0].Hashlocks = make([]wire.Word, 1), make([]wire.ID, 2)
		for _, entry := range []wire.Entry{worded, locked} {
			_, err := h.Log.RunFetched(safety.HashBlock(&wire.Block{Height: 1, Entries: []wire.Entry{entry}}), h.Log.Root(), new(int))
			require.ErrorIs(t, err, legacy.ErrNewerEntry, "rules %d", rules)
		}
	}
}
