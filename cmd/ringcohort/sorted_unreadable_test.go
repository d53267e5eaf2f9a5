package main

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
)

func TestASortedListingTellsOfKeysWhoseNamesCannotBeUnsealed(test *testing.T) {
	t := govern(test, 1)
	t.run("put {g}a 1 --app app.json --timeout 30s")
	t.rekey("app", "lost", "")
	for _, key := range []string{"{g}b", "{g}c", "{g}d"} {
		t.run("put %s 2 --app lost.json --timeout 30s", key)
	}
	t.rekey("app", "new", "--other-file-lost")
	db, err := ringcohort.Open(filepath.Join(t.dir, "new.json"))
	require.NoError(t, err)
	defer db.Close()
	sorted := func(r ringcohort.Range) []ringcohort.Unreadable {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		page, err := db.Sorted(ctx, "g", r)
		require.NoError(t, err)
		return page.Unreadable
	}
	require.Len(t, sorted(ringcohort.Range{}), 3)
	require.Len(t, sorted(ringcohort.Range{Limit: 2}), 2)
	require.Empty(t, sorted(ringcohort.Range{After: "{g}a"}), "only a first page has them")

	t.run("put {g}b 3 --app new.json --timeout 30s")
	require.Len(t, sorted(ringcohort.Range{}), 2, "one was written again")
	t.run("delete {g}c --app new.json --timeout 30s")
	left := sorted(ringcohort.Range{})
	require.Len(t, left, 1, "one was deleted by its name")
	t.run("delete --blinded %s --app new.json --timeout 30s", left[0].Blinded)
	require.Empty(t, sorted(ringcohort.Range{}))
}
