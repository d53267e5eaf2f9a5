package store

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
)

// nearlyFull has the store take room back whenever it looks.
type nearlyFull struct{ vfs.FS }

func (nearlyFull) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 1 << 20, TotalBytes: 1 << 30}, nil
}

func waitsForSettler(s *Store) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.unsettled.sealed) > 0
}

func TestABacklogChangesNoAnswerAndLosesNoSyncedWrite(t *testing.T) {
	files, random, model := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2)), kv.NewMemory()
	s, all := open(t, nearlyFull{files}), kv.Prefixed([]byte("d"))
	defer s.Close()
	key := func() []byte { return fmt.Append(nil, "d", random.IntN(30)) }
	var synced atomic.Uint64
	past, backlogs := [][]kv.Change{nil}, 0
	for n := uint64(1); n <= 1500; n++ {
		count, idle := binary.BigEndian.AppendUint64(nil, n), !waitsForSettler(s)
		changes := []kv.Change{{Key: []byte("count"), Value: count}, {Key: []byte("e"), Value: make([]byte, random.IntN(40_000))}, {Key: key(), Value: count}}
		var cleared []kv.Range
		if n%7 == 0 {
			cleared = []kv.Range{{Start: key(), End: key()}}
		} else if n%3 == 0 {
			changes[2].Value = nil
		}
		s.Write(changes, cleared...)
		model.Write(changes, cleared...)
		past = append(past, dump(model, all))
		require.Equal(t, past[n], dump(s, all))
		probe := key()
		require.Equal(t, model.Get(probe), s.seek(probe))
		if idle && waitsForSettler(s) {
			backlogs++
		}
		s.AfterSync(func() { assert.Equal(t, n-1, synced.Swap(n)) })
		if n%50 != 0 {
			continue
		}
		promised, kept := synced.Load(), uint64(0)
		after := open(t, files.CrashClone(vfs.CrashCloneCfg{}))
		if stored := after.Get([]byte("count")); stored != nil {
			kept = binary.BigEndian.Uint64(stored)
		}
		require.GreaterOrEqual(t, kept, promised)
		require.Equal(t, past[kept], dump(after, all))
		require.NoError(t, after.Close())
	}
	require.Positive(t, backlogs)
}

func TestADiskThatHangsWhileRoomIsTakenBackIsReported(t *testing.T) {
	t.Parallel()
	var hanging atomic.Bool
	released, synced := make(chan struct{}), make(chan struct{})
	s := open(t, nearlyFull{errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if hanging.Load() && op.Kind == errorfs.OpFileSyncData {
			<-released
		}
		return nil
	}))})
	defer s.Close()
	hanging.Store(true)
	s.unlooked = lookBytes
	s.Write([]kv.Change{{Key: []byte("dk"), Value: []byte("v")}})
	s.AfterSync(func() { close(synced) })
	assert.Eventually(t, func() bool { return strings.Contains(fmt.Sprint(s.Warnings()), "has not finished a sync") }, 3*kv.HungAfter, 100*time.Millisecond)
	select {
	case <-synced:
		t.Error("the write was called synced while the disk hung")
	default:
	}
	close(released)
	<-synced
	require.NoError(t, s.Hung())
}

// Usage does not count the backlog, so the working room must be able to take all of it.
func TestNoMemoryLetsABacklogOutgrowTheWorkingRoom(t *testing.T) {
	s, err := Open(Config{Dir: "data", FS: vfs.NewMem(), MemoryBytes: 1 << 30, Post: func(call func()) { call() }})
	require.NoError(t, err)
	defer s.Close()
	var released atomic.Bool
	s.settler.add(func() {
		time.Sleep(time.Second)
		released.Store(true)
	})
	for range minWorkingBytes / 2 >> 20 {
		s.Write([]kv.Change{{Key: []byte("d"), Value: make([]byte, 1<<20)}})
	}
	require.True(t, released.Load())
}

// The more that awaits deletion, the less often the store compacts. A compaction rewrites small values, and so leaves all of them
// to await it. Large ones await it only once they are overwritten, and take twice the writes to show as much.
func TestTablesThatAwaitDeletionCauseNoCompaction(t *testing.T) {
	for valueBytes, looks := range map[int]int{256: 20, 1 << 16: 40} {
		released, compactions := make(chan struct{}), 0
		files := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpRemove && strings.HasSuffix(op.Path, ".sst") {
				<-released
			}
			return nil
		}))
		s, err := Open(Config{Dir: "data", FS: nearlyFull{files}, Post: func(call func()) { call() }, Cramped: func(uint64) { compactions++ }})
		require.NoError(t, err)
		for i := range looks * lookBytes >> 16 {
			changes := make([]kv.Change, 1<<16/valueBytes)
			for j := range changes {
				changes[j] = kv.Change{Key: fmt.Append(nil, "d", i%100, "/", j), Value: make([]byte, valueBytes)}
			}
			s.Write(changes)
		}
		awaitSync(s)
		close(released)
		require.NoError(t, s.Close())
		require.Less(t, compactions, looks*3/4, "values of %d bytes", valueBytes)
	}
}
