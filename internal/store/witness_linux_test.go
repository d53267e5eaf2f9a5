package store

import (
	"math"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
)

func TestAFailedFirstStartDoesNotHideAReboot(t *testing.T) {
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

func TestAnUpgradeIsNoReasonToDoubtADiskButAReturnToBeforeItIs(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	doubted := func(store string, thisRelease bool) bool {
		s, err := Open(Config{Dir: filepath.Join(dir, store), Owner: []byte("peer"), NoticeCopies: thisRelease, WitnessDir: dir, Post: func(f func()) { f() }})
		require.NoError(t, err)
		defer func() { require.NoError(t, s.Close()) }()
		return s.Get(kv.MayBeOldKey) != nil
	}
	for _, store := range []string{"disk", "snapshot"} {
		doubted(store, false)
		require.NoError(t, os.Truncate(filepath.Join(dir, store)+MarkSuffix, historyOffset)) // as version 0.4 left it
	}
	require.False(t, doubted("disk", true))
	require.True(t, doubted("snapshot", true))
}

// Version 0.4 ran before the reboot, and the first start fails at each of its writes in turn.
func TestNoFailureOfTheFirstStartHidesAReboot(t *testing.T) {
	t.Parallel()
	for allowed, started := int32(0), false; !started; allowed++ {
		dir := filepath.Join(t.TempDir(), "data")
		s, err := Open(Config{Dir: dir, Owner: []byte("peer"), Post: func(f func()) { f() }})
		require.NoError(t, err)
		require.NoError(t, s.Close())
		require.NoError(t, os.Truncate(dir+MarkSuffix, historyOffset))
		require.NoError(t, os.Chtimes(dir+MarkSuffix, time.Time{}, time.Now().Add(-sinceBoot()-time.Minute)))

		var touches atomic.Int32
		failing := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if strings.HasSuffix(op.Path, MarkSuffix) && op.Kind.ReadOrWrite() == errorfs.OpIsWrite && touches.Add(1) > allowed {
				return syscall.EIO
			}
			return nil
		}))
		s, err = Open(Config{Dir: dir, Owner: []byte("peer"), NoticeCopies: true, FS: failing, Post: func(f func()) { f() }})
		if started = err == nil; started {
			touches.Store(math.MinInt32)
			require.NoError(t, s.Close())
		}
		require.True(t, isDoubted(t, dir, t.TempDir()), "after %d writes to the mark", allowed)
	}
}

// Version 0.4 ran last, and the first start on this release is told that the home has moved.
func TestAcceptingACopyNeitherHidesNorFeignsAReboot(t *testing.T) {
	t.Parallel()
	for _, rebooted := range []bool{true, false} {
		dir := filepath.Join(t.TempDir(), "data")
		s, err := Open(Config{Dir: dir, Owner: []byte("peer"), Post: func(f func()) { f() }})
		require.NoError(t, err)
		require.NoError(t, storeWord(s.mark.file, birthOffset, 1))
		require.NoError(t, s.Close())
		require.NoError(t, os.Truncate(dir+MarkSuffix, historyOffset))
		if rebooted {
			require.NoError(t, os.Chtimes(dir+MarkSuffix, time.Time{}, time.Now().Add(-sinceBoot()-time.Minute)))
		}
		require.NoError(t, AcceptCopy(vfs.Default, dir))

		s, err = Open(Config{Dir: dir, Owner: []byte("peer"), NoticeCopies: true, WitnessDir: t.TempDir(), Post: func(f func()) { f() }})
		require.NoError(t, err)
		require.Equal(t, rebooted, s.Get(kv.MayBeOldKey) != nil)
		require.Nil(t, s.Get(kv.LostWritesKey))
		require.NoError(t, s.Close())
	}
}
