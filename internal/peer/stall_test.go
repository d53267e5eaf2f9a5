package peer_test

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lab/openbug"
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
func writesWithoutTables(t *testing.T, full bool, patience time.Duration) bool {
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
	case <-time.After(patience):
		return false
	}
}

func TestAWriteDoesNotWaitForTablesWhileThereIsRoom(t *testing.T) {
	t.Parallel()
	require.True(t, writesWithoutTables(t, false, time.Minute))
}

func TestAWriteDoesNotWaitForTablesOnANearlyFullDisk(t *testing.T) {
	t.Parallel()
	if openbug.Fails(t, "P3") {
		return
	}
	require.True(t, writesWithoutTables(t, true, 5*time.Second))
}
