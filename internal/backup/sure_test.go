package backup

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/members"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
)

func valueLine(key string, bytes int) string {
	return fmt.Sprintf(`{"key":%q,"value":%q}`+"\n", key, strings.Repeat("x", bytes))
}

func listLine(key string, items, bytes int) string {
	item := fmt.Sprintf(`{"value":%q}`, strings.Repeat("x", bytes))
	return fmt.Sprintf(`{"key":%q,"items":[%s%s]}`+"\n", key, strings.Repeat(item+",", items-1), item)
}

// refusing answers some writes as an arc that has no room for them does.
type refusing struct {
	*ringcohort.Client
	refusal func(ringcohort.Txn) error
}

func (r refusing) Do(ctx context.Context, t ringcohort.Txn) (ringcohort.Reply, error) {
	if err := r.refusal(t); err != nil {
		return ringcohort.Reply{}, err
	}
	return r.Client.Do(ctx, t)
}

func TestAnImportThatMayNotFinishDropsNothing(t *testing.T) {
	t.Parallel()
	ring := peertest.Start(t, peertest.Config{Depth: new(uint8(0))})
	holding := func(t *testing.T, file string) *ringcohort.Client {
		app, err := ring.Steward.InviteApp(rand.Reader, "app", 100_000)
		require.NoError(t, err)
		db, err := ringcohort.Connect(app, ringcohort.Timeout(time.Minute))
		require.NoError(t, err)
		t.Cleanup(func() { db.Close() })
		_, err = Import{Client: db, Progress: quiet}.Run(t.Context(), strings.NewReader(file))
		require.NoError(t, err)
		return db
	}
	run := func(m Import, file string) error {
		m.Progress = quiet
		_, err := m.Run(t.Context(), strings.NewReader(file))
		return err
	}

	t.Run("unreadable keys and kept ids", func(t *testing.T) {
		present := valueLine("old", 10)
		db := holding(t, present)
		for i := range 30 {
			_, err := db.Do(t.Context(), ringcohort.Txn{RequestID: fmt.Sprint("own", i), Ops: []ringcohort.Op{{Kind: ringcohort.OpDelete, Key: "none"}}})
			require.NoError(t, err)
		}
		newer := *members.Behind(db).File
		newer.Sealing = append(slices.Clone(newer.Sealing), client.SealingSecret{Generation: 2, Secret: identity.Seed{7}})
		lost, err := ringcohort.Connect(&newer, ringcohort.Timeout(time.Minute))
		require.NoError(t, err)
		defer lost.Close()
		_, err = lost.Put(t.Context(), "junk", nil)
		require.NoError(t, err)
		_, empty := client.Footprint(members.Behind(db).File, "new", ringcohort.Result{Kind: ringcohort.KindValue})
		file := valueLine("new", 100_000-int(empty)-1000)
		refusal := run(Import{Client: db, Replace: true, Unreadable: true}, file)
		require.ErrorIs(t, refusal, ringcohort.ErrFull)
		require.NotContains(t, refusal.Error(), "empty", "emptying an app ends its members' rights, and the file may still not fit")
		require.Equal(t, valueLine("junk", 0)+present, exportRing(t, lost))
		require.NoError(t, run(Import{Client: db, Replace: true, Unreadable: true, Edited: true}, ""), "an empty file needs no room")
	})
	t.Run("an overwritten list", func(t *testing.T) {
		present := listLine("list", 2, 10) + valueLine("other", 50_000)
		db := holding(t, present)
		require.ErrorIs(t, run(Import{Client: db, Overwrite: true}, listLine("list", 250, 200)), ringcohort.ErrFull)
		require.True(t, present == exportRing(t, db), "it changed the keys")
		require.NoError(t, run(Import{Client: db, Replace: true}, listLine("list", 250, 200)))
	})
	t.Run("but values that have grown to fill a group make way", func(t *testing.T) {
		db := holding(t, valueLine("{g}z", 1000))
		limited := refusing{db, func(write ringcohort.Txn) error {
			if grown, err := (present{db}).Get(t.Context(), "{g}z"); err != nil || len(grown.Value) < 1000 || !touches(write, ringcohort.OpPut, "{g}a") {
				return err
			}
			return ringcohort.ErrTooLarge
		}}
		file := valueLine("{g}a", 10) + valueLine("{g}z", 10)
		require.NoError(t, run(Import{Client: limited, Replace: true}, file))
		require.Equal(t, file, exportRing(t, db))
	})
	t.Run("but a group that cannot hold both is replaced", func(t *testing.T) {
		db := holding(t, valueLine("{g}old", 10))
		limited := refusing{db, func(write ringcohort.Txn) error {
			if old, err := (present{db}).Get(t.Context(), "{g}old"); err != nil || !old.Found || !touches(write, ringcohort.OpPut, "{g}") {
				return err
			}
			return ringcohort.ErrTooLarge
		}}
		require.NoError(t, run(Import{Client: limited, Replace: true}, valueLine("{g}new", 10)))
		require.Equal(t, valueLine("{g}new", 10), exportRing(t, db))
	})
}
