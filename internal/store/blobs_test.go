package store

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
)

func awaitPurge(s *Store) {
	done := make(chan struct{})
	s.Purge(func() { close(done) })
	<-done
}

func scatteredKey(n int) []byte { return fmt.Appendf(nil, "d%08x", uint32(n)*2654435761) }

func valueMark(n, version int) []byte { return fmt.Appendf(nil, "<%d of %d>", version, n) }

func markedValue(n, version int) []byte { return append(valueMark(n, version), make([]byte, 1000)...) }

func blobsOf(t *testing.T, files vfs.FS) (paths []string) {
	names, err := files.List("home/data")
	require.NoError(t, err)
	for _, name := range names {
		if strings.HasSuffix(name, blobSuffix) {
			paths = append(paths, "home/data/"+name)
		}
	}
	return paths
}

// disks has one with room to put values in order, and one without, where blob files can only be rewritten.
var disks = map[string]func(vfs.FS) vfs.FS{
	"roomy": func(files vfs.FS) vfs.FS { return files },
	"full":  func(files vfs.FS) vfs.FS { return nearlyFull{files} },
}

func TestALoadWritesItsValuesToPebbleOnce(t *testing.T) {
	t.Parallel()
	s := open(t, vfs.NewMem())
	defer s.Close()
	const values = 40_000
	for n := range values {
		s.Write([]kv.Change{{Key: scatteredKey(n), Value: markedValue(n, 0)}})
	}
	awaitEmptyLog(s)
	total := s.db.Metrics().Total()
	require.Positive(t, total.TableBytesCompacted)
	require.Less(t, total.TableBytesCompacted+total.BlobBytesCompacted, uint64(values*1000*3/2)) // the blobs' are with those of flushes
}

func TestAPurgeErasesDeadValuesFromBlobFiles(t *testing.T) {
	t.Parallel()
	for name, disk := range disks {
		mem := vfs.NewMem()
		s := open(t, disk(mem))
		for n := range 3000 {
			s.Write([]kv.Change{{Key: scatteredKey(n), Value: markedValue(n, 0)}})
		}
		awaitPurge(s)
		s.Write([]kv.Change{{Key: scatteredKey(1)}, {Key: scatteredKey(1000), Value: markedValue(1000, 1)}}, kv.Prefixed(scatteredKey(2000)))
		awaitPurge(s)
		require.False(t, s.purger.cutShort.Load(), name)
		require.NoError(t, s.Close())
		holds := func(n, version int) bool {
			return slices.ContainsFunc(blobsOf(t, mem), func(path string) bool { return bytes.Contains(contentOf(t, mem, path), valueMark(n, version)) })
		}
		require.True(t, holds(2, 0) && holds(1000, 1), name)
		require.False(t, holds(1, 0) || holds(1000, 0) || holds(2000, 0), name)
	}
}

// storeOfTables is one of version 0.5, which has its values in its tables.
func storeOfTables(t *testing.T, values int) *vfs.MemFS {
	mem := vfs.NewCrashableMem()
	db, err := pebble.Open("home/data", &pebble.Options{FS: mem, FormatMajorVersion: pebble.FormatTableFormatV6, DisableWAL: true, Logger: logger{}})
	require.NoError(t, err)
	require.NoError(t, db.Set(formatKey, []byte{plainLogFormat}, pebble.NoSync))
	require.NoError(t, db.Set(numberKey(1), []byte{1}, pebble.NoSync))
	for n := range values {
		require.NoError(t, db.Set(scatteredKey(n), markedValue(n, 0), pebble.NoSync))
	}
	require.NoError(t, db.Flush())
	require.NoError(t, db.Close())
	replace(t, mem, "home/data"+MarkSuffix, encodeSyncMark(plainLogFormat, 1))
	return mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
}

func TestAnOldStoresValuesOutliveACutAtAnyStepOfMovingAndRewritingThem(t *testing.T) {
	t.Parallel()
	const values, rounds = 120, 3
	for name, disk := range disks {
		type cut struct {
			files *vfs.MemFS
			saved int
		}
		var cuts []cut
		var saved atomic.Int32
		mem := storeOfTables(t, values)
		s := open(t, disk(cutting(mem, func(take func() *vfs.MemFS) { round := int(saved.Load()); cuts = append(cuts, cut{take(), round}) })))
		for round := 1; round <= rounds; round++ {
			s.Write([]kv.Change{{Key: scatteredKey(round), Value: markedValue(round, 1)}})
			awaitSync(s)
			saved.Store(int32(round))
			awaitPurge(s)
		}
		require.NotEmpty(t, blobsOf(t, mem), name)
		require.NoError(t, s.Close())
		for step, c := range cuts {
			after := open(t, disk(c.files))
			awaitPurge(after)
			for n := range values {
				got, version := after.Get(scatteredKey(n)), 0
				if n >= 1 && n <= c.saved || n == c.saved+1 && bytes.HasPrefix(got, valueMark(n, 1)) {
					version = 1
				}
				require.Equal(t, markedValue(n, version), got, "%s, step %d", name, step)
			}
			require.Nil(t, after.Get(kv.LostWritesKey), "%s, step %d", name, step)
			require.NoError(t, after.Close())
		}
	}
}

func TestARottenBlobFileThatIsRewrittenIsCalledCorrupt(t *testing.T) {
	t.Parallel()
	mem, fatal := vfs.NewMem(), make(chan error, 8)
	s := open(t, mem)
	writeNumbered(s, 0, savedKeys)
	require.NoError(t, s.Close())
	path := blobsOf(t, mem)[0]
	data := contentOf(t, mem, path)
	data[len(data)/2] ^= 1
	replace(t, mem, path, data)

	s, err := Open(Config{Dir: "home/data", FS: nearlyFull{mem}, Post: func(call func()) { call() }, Fatal: func(err error) { fatal <- err; select {} }})
	require.NoError(t, err)
	s.Write([]kv.Change{{Key: []byte("d0000")}})
	s.Purge(func() {})
	select {
	case err := <-fatal:
		require.ErrorIs(t, err, kv.ErrCorrupt)
	case <-time.After(time.Minute):
		t.Error("the damage was not noticed")
	}
}
