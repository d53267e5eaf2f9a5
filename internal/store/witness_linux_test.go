package store

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/openbug"
)

func TestAFailedFirstStartDoesNotHideAReboot(t *testing.T) {
	if openbug.Fails(t, "CK4") {
		return
	}
	dir := unmarkedStore(t)
	lock, err := pebble.LockDirectory(dir, vfs.Default)
	require.NoError(t, err)
	paths, err := filepath.Glob(filepath.Join(dir, "*"))
	require.NoError(t, err)
	for _, path := range paths {
		require.NoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-sinceBoot()-time.Minute)))
	}
	_, err = Open(Config{Dir: dir, NoticeCopies: true})
	require.Error(t, err)
	require.NoError(t, lock.Close())
	require.True(t, isDoubted(t, dir, t.TempDir()), "the second start")
}
