package faultfs

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func write(t *testing.T, f vfs.File, text string) {
	_, err := f.Write([]byte(text))
	require.NoError(t, err)
}

func TestPowerLossKeepsWhatWasSyncedAndLosesSomeOfTheRest(t *testing.T) {
	for range 20 {
		disk, dir := New(0), t.TempDir()
		f, err := disk.Create(filepath.Join(dir, "first"), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		write(t, f, "synced")
		require.NoError(t, f.SyncData())
		write(t, f, " and not")
		require.NoError(t, f.Close())
		require.NoError(t, disk.Rename(filepath.Join(dir, "first"), filepath.Join(dir, "second")))

		lost, err := disk.PowerOff()
		require.NoError(t, err)
		left, err := os.ReadFile(filepath.Join(dir, "second"))
		require.NoError(t, err)
		require.Positive(t, lost)
		require.Equal(t, "synced and not"[:14-lost], string(left))
		require.True(t, strings.HasPrefix(string(left), "synced"))
	}
}

func TestDeclaredDataNeedsNoRealRoom(t *testing.T) {
	disk, dir := New(0), t.TempDir()
	disk.DeclaredBytes = 1 << 50
	usage, err := disk.GetDiskUsage(dir)
	require.NoError(t, err)
	require.Greater(t, usage.AvailBytes, disk.DeclaredBytes)

	disk.SetFull(true)
	usage, err = disk.GetDiskUsage(dir)
	require.NoError(t, err)
	require.Zero(t, usage.AvailBytes)
}

func TestFullDiskTakesWritesOnlyWhereAFileHasRoom(t *testing.T) {
	disk, dir := New(0), t.TempDir()
	old, reused := filepath.Join(dir, "old"), filepath.Join(dir, "reused")
	require.NoError(t, os.WriteFile(old, []byte("12345"), 0o600))
	disk.SetFull(true)

	_, err := disk.Create(filepath.Join(dir, "new"), vfs.WriteCategoryUnspecified)
	require.ErrorIs(t, err, syscall.ENOSPC)
	usage, err := disk.GetDiskUsage(dir)
	require.NoError(t, err)
	require.Zero(t, usage.AvailBytes)
	f, err := disk.ReuseForWrite(old, reused, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer f.Close()
	write(t, f, "abcde")
	_, err = f.Write([]byte("f"))
	require.ErrorIs(t, err, syscall.ENOSPC)

	require.NoError(t, os.WriteFile(old, []byte("12"), 0o600))
	require.NoError(t, disk.Remove(old))
	write(t, f, "fg")
	_, err = f.Write([]byte("h"))
	require.ErrorIs(t, err, syscall.ENOSPC)

	disk.SetFull(false)
	write(t, f, "h")
}

func TestBallastTakesNoRoomAndGivesItsShareBackAfterARestart(t *testing.T) {
	path := filepath.Join(t.TempDir(), "ballast")
	f, err := New(0).OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	require.NoError(t, f.Preallocate(0, 88<<20))
	require.NoError(t, f.Close())
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.LessOrEqual(t, info.Size(), int64(maxNoteBytes))

	disk := New(0)
	disk.SetFull(true)
	require.NoError(t, disk.Remove(path))
	usage, err := disk.GetDiskUsage(filepath.Dir(path))
	require.NoError(t, err)
	require.EqualValues(t, 88<<20, usage.AvailBytes)
}
