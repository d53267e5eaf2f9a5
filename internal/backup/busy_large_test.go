package backup

import (
	"crypto/rand"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
)

func TestFiveLargeValuesThatKeepChangingDoNotStopAnExport(t *testing.T) {
	db, err := ringcohort.Open(peertest.Start(t, peertest.Config{Depth: new(uint8(0))}).AppFile, ringcohort.Timeout(time.Minute))
	require.NoError(t, err)
	defer db.Close()
	app := &busy{Client: db, write: func(int) {
		for i := range 5 {
			_, err := db.Put(t.Context(), fmt.Sprint("photo/", i), []byte(strings.Repeat("a", 900_000)))
			require.NoError(t, err)
		}
	}}
	spool, err := os.CreateTemp(t.TempDir(), "")
	require.NoError(t, err)
	defer spool.Close()
	exported, err := Export{Client: app, App: &ringcohort.App{}, Spool: spool, Progress: quiet, view: app.View}.Run(t.Context(), new(strings.Builder))
	require.NoError(t, err)
	require.Equal(t, 5, exported.Keys)
}

// The group outgrows its arc's share, so the arc has next to nothing to spare for copies until it borrows.
func TestASnapshotUsesQuotaThatOtherArcsHaveFree(t *testing.T) {
	file, err := peertest.Start(t, peertest.Config{Depth: new(uint8(3))}).Steward.InviteApp(rand.Reader, "app", 24_000_000)
	require.NoError(t, err)
	db, err := ringcohort.Connect(file, ringcohort.Timeout(time.Minute))
	require.NoError(t, err)
	defer db.Close()
	app := &busy{Client: db, write: func(int) {
		for i := range 5 {
			_, err := db.Put(t.Context(), fmt.Sprint("{photos}", i), []byte(strings.Repeat("a", 900_000)))
			require.NoError(t, err)
		}
	}}
	require.Equal(t, 5, strings.Count(exportRing(t, app), "{photos}"))
}

func TestAnAppWithNoRoomForASnapshotIsExportedIfOneTransactionCanReadItsBusyKeys(t *testing.T) {
	file, err := peertest.Start(t, peertest.Config{Depth: new(uint8(0))}).Steward.InviteApp(rand.Reader, "app", 3_000_000)
	require.NoError(t, err)
	db, err := ringcohort.Connect(file, ringcohort.Timeout(time.Minute))
	require.NoError(t, err)
	defer db.Close()
	app := &busy{Client: db, write: func(int) {
		for i := range 3 {
			_, err := db.Put(t.Context(), fmt.Sprint("photo/", i), []byte(strings.Repeat("a", 900_000)))
			require.NoError(t, err)
		}
	}}
	require.Equal(t, 3, strings.Count(exportRing(t, app), "photo/"))
}
