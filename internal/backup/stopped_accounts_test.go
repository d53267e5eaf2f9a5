package backup

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/lab/openbug"
)

// stoppedAmongAccounts has accounts come back one at a time, and stops an import once the first has.
type stoppedAmongAccounts struct {
	*crowdedHolders
	oneIsBack atomic.Bool
}

func (s *stoppedAmongAccounts) Do(ctx context.Context, t ringcohort.Txn) (ringcohort.Reply, error) {
	accounts := 0
	for _, op := range t.Ops {
		if op.Kind == ringcohort.OpAdd && strings.Contains(op.Key, "/funds/") {
			accounts++
		}
	}
	switch {
	case t.Writes() && s.oneIsBack.Load():
		return ringcohort.Reply{}, errStopped
	case accounts > 1:
		return ringcohort.Reply{}, ringcohort.ErrFull
	}
	reply, err := s.crowdedHolders.Do(ctx, t)
	if err == nil && accounts == 1 {
		s.oneIsBack.Store(true)
	}
	return reply, err
}

// The app lacks one of the file's keys, so the first run deletes all the junk that it does not need.
func TestARestoreThatStopsAmongTheAccountsResumes(t *testing.T) {
	t.Parallel()
	if openbug.MayFail(t, "FT1", "the rerun") { // keys fall in the two arcs by chance
		return
	}
	b := newTimeBank(t, 3)
	b.pay(t, 0, 1, 5)
	_, err := b.Put(t.Context(), "motd", []byte("hello"))
	require.NoError(t, err)
	saved := b.text(t)
	b.pay(t, 1, 2, 7)
	_, err = b.Do(t.Context(), ringcohort.Txn{Ops: []ringcohort.Op{{Kind: ringcohort.OpDelete, Key: "motd"}}})
	require.NoError(t, err)
	_, err = Import{Client: b.backups, Progress: quiet}.Run(t.Context(), strings.NewReader(valueLines("junk", 300, 10)))
	require.NoError(t, err)

	holders := withRoom(t, b.backups, 0)
	require.ErrorIs(t, replace(t, &stoppedAmongAccounts{crowdedHolders: holders}, saved), errStopped)
	require.NoError(t, replace(t, holders, saved), "the rerun")
	require.Equal(t, saved, b.text(t))
}
