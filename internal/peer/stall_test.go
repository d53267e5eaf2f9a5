package peer_test

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/store"
)

// slowTables makes no table until it is let go.
type slowTables struct {
	vfs.FS
	letGo chan struct{}
}

func (d slowTables) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if filepath.Ext(path) == ".sst" {
		<-d.letGo
	}
	return d.FS.Create(path, category)
}

// writesWithoutTables writes less than the store's buffers hold. A peer does that on its loop, which serves no read meanwhile.
func writesWithoutTables(t *testing.T, full bool) bool {
	disk := &smallDisk{FS: vfs.Default, dir: filepath.Join(t.TempDir(), "data"), size: 1e9, allocated: map[string]int64{}}
	slow := slowTables{disk, make(chan struct{})}
	s, err := store.Open(store.Config{Dir: disk.dir, FS: slow, MemoryBytes: 100 << 20, Post: func(call func()) { call() }})
	require.NoError(t, err)
	if full {
		disk.fill()
	}
	written := make(chan struct{})
	go func() {
		defer close(written)
		for i := range 360 {
			s.Write([]kv.Change{{Key: fmt.Append(nil, "d", i), Value: make([]byte, 100<<10)}})
		}
	}()
	defer func() {
		close(slow.letGo)
		<-written
		require.NoError(t, s.Close())
	}()
	select {
	case <-written:
		return true
	case <-time.After(stallLimit): // a write that waits for a table waits until the release
		return false
	}
}

func TestAWriteDoesNotWaitForTablesWhileThereIsRoom(t *testing.T) {
	t.Parallel()
	require.True(t, writesWithoutTables(t, false))
}

func TestAWriteDoesNotWaitForTablesOnANearlyFullDisk(t *testing.T) {
	t.Parallel()
	require.True(t, writesWithoutTables(t, true))
}

func TestWritesThatWaitForRoomAreReadAtOnceAndSyncedInTheirTurn(t *testing.T) {
	t.Parallel()
	disk := &smallDisk{FS: vfs.Default, dir: filepath.Join(t.TempDir(), "data"), size: 1e9, allocated: map[string]int64{}}
	slow := slowTables{disk, make(chan struct{})}
	config := store.Config{Dir: disk.dir, FS: slow, MemoryBytes: 100 << 20, MostlyAbsent: []byte("m"), Post: func(call func()) { call() }}
	s, err := store.Open(config)
	require.NoError(t, err)
	set := func(key, value string) { s.Write([]kv.Change{{Key: []byte(key), Value: []byte(value)}}) }
	for _, key := range []string{"m/cleared", "m/deleted", "m/kept", "m/replaced"} {
		set(key, "old")
	}
	disk.fill()
	for i := range 360 {
		set(fmt.Sprint("d", i), string(make([]byte, 100<<10)))
	}
	s.Write([]kv.Change{{Key: []byte("m/deleted")}}, kv.Prefixed([]byte("m/c")))
	set("m/created", "new")
	set("m/replaced", "new")
	check := func(r kv.Reader) {
		want, got := map[string]string{"m/created": "new", "m/kept": "old", "m/replaced": "new"}, map[string]string{}
		r.Scan(kv.Prefixed([]byte("m/")), func(key, value []byte) bool { got[string(key)] = string(value); return true })
		require.Equal(t, want, got)
		for i := range 5000 { // enough for the store to want a filter of its keys
			require.Nil(t, r.Get(fmt.Append(nil, "m", i)))
		}
		for _, key := range []string{"m/cleared", "m/created", "m/deleted", "m/kept", "m/replaced"} {
			require.Equal(t, want[key], string(r.Get([]byte(key))), key)
		}
	}
	synced := make(chan int, 2)
	s.AfterSync(func() { synced <- 1 })
	check(s)
	require.Never(t, func() bool { return len(synced) > 0 }, 300*time.Millisecond, 10*time.Millisecond, "the writes are not on the disk")
	close(slow.letGo)
	s.AfterSync(func() { synced <- 2 })
	check(s.Snapshot())
	require.Equal(t, []int{1, 2}, []int{<-synced, <-synced})
	check(s)
	require.NoError(t, s.Close())
	s, err = store.Open(config)
	require.NoError(t, err)
	check(s)
	require.Nil(t, s.Get(kv.LostWritesKey))
	require.NoError(t, s.Close())
}
