package backup

import (
	"context"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
	"github.com/lanternfield/ringcohort/internal/snapshot"
)

// busy lets the app write just before each scan.
type busy struct {
	*ringcohort.Client
	write func(scans int)
	scans int
	// oldPeers refuses snapshots.
	oldPeers bool
}

func (b *busy) Scan(ctx context.Context, cursor string, limit int) (ringcohort.Page, error) {
	if cursor == "" {
		b.scans++
		b.write(b.scans)
	}
	return b.Client.Scan(ctx, cursor, limit)
}

func (b *busy) View(ctx context.Context, read func(snapshot.Reader) error) error {
	if b.oldPeers {
		return ringcohort.ErrUnavailable
	}
	return snapshot.View(ctx, b, func(s snapshot.Reader) error {
		b.write(b.scans)
		return read(s)
	})
}

// The app has six keys. None is made or deleted, and from the second round on only one counter changes.
func TestFiveLargeValuesThatChangedOnceDoNotStopAnExport(t *testing.T) {
	db, err := ringcohort.Open(peertest.Start(t, peertest.Config{Depth: new(uint8(0))}).AppFile, ringcohort.Timeout(time.Minute))
	require.NoError(t, err)
	defer db.Close()
	app := &busy{Client: db, oldPeers: true, write: func(scans int) {
		for i := 0; i < 5 && scans <= 2; i++ {
			_, err := db.Put(t.Context(), fmt.Sprint("photo/", i), []byte(strings.Repeat("a", 900_000)))
			require.NoError(t, err)
		}
		_, err := db.Add(t.Context(), "visits", 1)
		require.NoError(t, err)
	}}
	spool, err := os.CreateTemp(t.TempDir(), "")
	require.NoError(t, err)
	defer spool.Close()
	exported, err := Export{Client: app, App: &ringcohort.App{}, Spool: spool, Progress: quiet, view: app.View}.Run(t.Context(), new(strings.Builder))
	require.NoError(t, err)
	require.Equal(t, 6, exported.Keys)
}
