package peer_test

import (
	"fmt"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/store"
)

// ext4 takes about 9 ms to refuse a write, so at 64 KiB a time these 20 MB would stall for seconds.
func TestAStoreOnAFullDiskIsNotRefusedForEveryFewWrites(t *testing.T) {
	disk := &smallDisk{FS: vfs.Default, dir: filepath.Join(t.TempDir(), "data"), size: 1e9, allocated: map[string]int64{}}
	s, err := store.Open(store.Config{Dir: disk.dir, FS: disk, Post: func(call func()) { call() }})
	require.NoError(t, err)
	disk.fill()
	for i := range 20 {
		s.Write([]kv.Change{{Key: fmt.Append(nil, "d", i), Value: make([]byte, 1<<20)}})
	}
	require.NoError(t, s.Close())
	require.Positive(t, disk.refusals)
	require.Less(t, disk.refusals, 200)
}

func TestAProgramThatTakesAllFreeRoomGetsLittleOfTheBallast(t *testing.T) {
	disk := &smallDisk{FS: vfs.Default, dir: filepath.Join(t.TempDir(), "data"), size: 1e9, allocated: map[string]int64{}}
	s, err := store.Open(store.Config{Dir: disk.dir, FS: disk, Post: func(call func()) { call() }})
	require.NoError(t, err)
	defer s.Close()
	disk.fill()
	before := disk.size
	for range 40 { // each write meets a full disk
		require.NoError(t, s.WithRoom(func() error {
			if usage, _ := disk.GetDiskUsage(disk.dir); usage.AvailBytes == 0 {
				return syscall.ENOSPC
			}
			return nil
		}))
		disk.fill()
	}
	require.Less(t, before-disk.size, int64(12<<20))
}
