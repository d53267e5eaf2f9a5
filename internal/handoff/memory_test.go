package handoff

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/store"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func liveHeap() uint64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return stats.HeapAlloc
}

// An arc has as many records of 300 B as of 100 kB. Its pieces are made, sent and written as in a
// first copy, to a real store with the default memory.
func TestACopyDoesNotStayInMemory(t *testing.T) {
	const records, largeBytes, smallBytes = 6000, 100 << 10, 300
	source, large := kv.NewMemory(), make([]byte, largeBytes)
	for i := range records {
		source.Write([]kv.Change{{Key: recordKey(2 * i), Value: large[:[]int{largeBytes, smallBytes}[i%2]]}})
	}
	writer := &manifestWriter{left: txn.Ranges(testArc)}
	for len(writer.left) > 0 {
		writer.addBucket(source)
	}
	buckets, err := parseManifest(writer.manifest, txn.Ranges(testArc), true)
	require.NoError(t, err)

	disk, err := store.Open(store.Config{Dir: t.TempDir() + "/data", MostlyAbsent: txn.MemoPrefix, Post: func(call func()) { call() }})
	require.NoError(t, err)
	defer disk.Close()
	before := liveHeap()
	for i := range buckets {
		b := &buckets[i]
		piece, _ := makePiece(source, &wire.CopyFetch{Start: b.Start, End: b.End})
		received, err := wire.Decode(wire.Encode(nil, piece))
		require.NoError(t, err)
		require.True(t, new(local).apply(disk, b, received.(*wire.CopyPiece)))
	}
	grown := int64(liveHeap()) - int64(before)
	t.Logf("copied %d MB, and the heap grew by %d MB", source.Bytes()>>20, grown>>20)
	require.Less(t, grown, int64(3*store.DefaultMemoryBytes), "the store's memory is %d MB", store.DefaultMemoryBytes>>20)
}
