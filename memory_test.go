package ringcohort_test

import (
	"context"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
	"github.com/lanternfield/ringcohort/internal/steward"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// runOnce is a short-lived program's whole use of the ring.
func runOnce(t *testing.T, app *ringcohort.App, timeout time.Duration, options ...ringcohort.Option) (err, closeErr error) {
	db, err := ringcohort.Connect(app, options...)
	if err != nil {
		return err, nil
	}
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	_, err = db.Add(ctx, t.Name(), 1)
	return err, db.Close()
}

func TestAClientOutlivesThePeersInItsFile(t *testing.T) {
	t.Parallel()
	ring := peertest.Start(t, peertest.Config{})
	app, remember := *ring.App, ringcohort.Remember(filepath.Join(t.TempDir(), "seen"))
	app.Peers = []wire.Hint{{ID: ring.Peers[0].ID, Addr: ring.Peers[0].Addr}}
	var runs sync.WaitGroup
	for range 8 {
		runs.Go(func() {
			err, closeErr := runOnce(t, &app, 30*time.Second, remember)
			assert.NoError(t, err)
			assert.NoError(t, closeErr)
		})
	}
	runs.Wait()
	require.NoError(t, ring.Stop(0))
	err, _ := runOnce(t, &app, time.Second, ringcohort.Remember(""))
	require.ErrorIs(t, err, ringcohort.ErrUnavailable)
	err, _ = runOnce(t, &app, 30*time.Second, remember)
	require.NoError(t, err)
}

func TestTheNewestCheckpointIsRemembered(t *testing.T) {
	t.Parallel()
	ring := peertest.Start(t, peertest.Config{})
	remember := ringcohort.Remember(filepath.Join(t.TempDir(), "seen"))
	lost, err := ring.Steward.InviteApp(rand.Reader, "lost", 0)
	require.NoError(t, err)
	draft, _, err := ring.Steward.DraftCheckpoint(t.Context(), steward.Access{}, steward.Changes{Revoke: []wire.Key{lost.Grant.Holder()}})
	require.NoError(t, err)
	_, err = ring.Steward.SignCheckpoint(draft)
	require.NoError(t, err)
	_, err = ring.Steward.Publish(t.Context(), steward.Access{})
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		_, _ = runOnce(t, ring.App, 30*time.Second, remember)
		db, err := ringcohort.Connect(lost, remember) // dials nobody
		if err == nil {
			db.Close()
		}
		return errors.Is(err, ringcohort.ErrDenied)
	}, time.Minute, 50*time.Millisecond)
}

func TestAnUnusableMemoryIsReportedAndHarmsNoFile(t *testing.T) {
	app, err := ringcohort.LoadApp(appFile)
	require.NoError(t, err)
	before, err := os.ReadFile(appFile)
	require.NoError(t, err)
	err, closeErr := runOnce(t, app, 30*time.Second, ringcohort.Remember(appFile))
	require.NoError(t, err)
	require.ErrorContains(t, closeErr, "cannot remember")
	err, closeErr = runOnce(t, app, 30*time.Second, ringcohort.Remember(filepath.Join(appFile, "not a directory")))
	require.ErrorIs(t, err, ringcohort.ErrUnavailable, "the write's note has no place there")
	require.ErrorContains(t, closeErr, "cannot remember")
	after, err := os.ReadFile(appFile)
	require.NoError(t, err)
	require.Equal(t, before, after)
}

func TestCohortsAreRememberedByDefaultAndDamageFailsNoRequest(t *testing.T) {
	app, err := ringcohort.LoadApp(appFile)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "app.json")
	require.NoError(t, app.Save(path))
	for run := range int64(3) {
		db, err := ringcohort.Open(path, ringcohort.Timeout(30*time.Second))
		require.NoError(t, err)
		written, err := db.Add(t.Context(), path, 1)
		require.NoError(t, err)
		require.Equal(t, run+1, written.Number)
		require.NoError(t, db.Close())
		files, _ := filepath.Glob(path + ".seen.cohorts/*")
		require.Len(t, files, 1)
		if run == 1 {
			require.NoError(t, os.WriteFile(files[0], []byte("damaged"), 0o600))
		}
	}
}
