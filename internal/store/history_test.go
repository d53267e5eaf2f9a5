package store

import (
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
)

func TestRestoredDataIsNoticedThoughTheNumbersHaveStartedAgain(t *testing.T) {
	backup, home := killedHome(t), t.TempDir()
	s, err := Open(Config{Dir: filepath.Join(home, "data"), NoticeCopies: true, Post: func(call func()) { call() }})
	require.NoError(t, err)
	writeNumbered(s, 0, 1)
	require.NoError(t, s.Close())
	require.NoError(t, errors.Join(os.RemoveAll(filepath.Join(home, "data")), os.Rename(filepath.Join(backup, "data"), filepath.Join(home, "data"))))
	require.Equal(t, "noticed", outcome(t, home))
}

func TestAMarkWithNoHistoryAccusesNobodyAndGetsOne(t *testing.T) {
	home := killedHome(t)
	mark := filepath.Join(home, "data"+MarkSuffix)
	require.NoError(t, os.Truncate(mark, historyOffset))
	require.Equal(t, "whole", outcome(t, home))
	require.Equal(t, "whole", outcome(t, home))
	stored, err := os.ReadFile(mark)
	require.NoError(t, err)
	require.Len(t, stored, historyOffset+wordBytes)
}

func TestALogWhoseNameCouldNotBeSyncedIsMissedAfterAPowerCut(t *testing.T) {
	var onShare atomic.Bool
	disk := vfs.NewCrashableMem()
	s, err := openHome("/home", errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if onShare.Load() && op.Kind == errorfs.OpFileSync && op.Path == "/home/data" {
			return syscall.EINVAL
		}
		return nil
	})))
	require.NoError(t, err)
	defer s.Close()
	awaitEmptyLog(s)
	onShare.Store(true)
	writeNumbered(s, 0, 1)

	after, err := openHome("/home", disk.CrashClone(vfs.CrashCloneCfg{}))
	require.NoError(t, err)
	defer after.Close()
	require.Nil(t, after.Get([]byte("d0000")), "set-up: the write is lost")
	require.NotNil(t, after.Get(kv.LostWritesKey))
}
