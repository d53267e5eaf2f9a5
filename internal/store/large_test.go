package store

import (
	"encoding/binary"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
)

// Pebble takes another path for a batch of half a write buffer or more, and empties it on commit.
const largeWrite = lookBytes + 1

// filling is a disk whose free space is set by the test.
type filling struct {
	vfs.FS
	free atomic.Uint64
}

func (f *filling) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: f.free.Load()}, nil
}

func TestLargeWritesCountTowardsALookAtTheBallast(t *testing.T) {
	files := &filling{FS: vfs.Default}
	files.free.Store(shedBytes)
	s, err := openHome(t.TempDir(), files)
	require.NoError(t, err)
	defer s.Close()
	require.Zero(t, s.ballast.bytes(), "the ballast took a disk's last room")

	files.free.Store(1 << 30)
	s.Write([]kv.Change{{Key: []byte("k"), Value: make([]byte, largeWrite)}})
	s.Write([]kv.Change{{Key: []byte("k"), Value: make([]byte, largeWrite)}})
	awaitSync(s)
	require.Equal(t, canSetAside, s.ballast.bytes() > minWorkingBytes)
}

func TestACrashKeepsLargeAndSmallWritesInOrder(t *testing.T) {
	files, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(3, 4))
	s := open(t, files)
	defer s.Close()
	synced := 0
	for n := 1; n <= 30; n++ {
		size := []int{1, 1, largeWrite}[random.IntN(3)]
		s.Write([]kv.Change{{Key: binary.BigEndian.AppendUint64([]byte("d"), uint64(n)), Value: make([]byte, size)}})
		if random.IntN(3) == 0 {
			awaitSync(s)
			synced = n
		}
		after := open(t, files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(2) * 100, RNG: random}))
		kept := dump(after, kv.Prefixed([]byte("d")))
		require.GreaterOrEqual(t, len(kept), synced)
		for i, change := range kept {
			require.EqualValues(t, i+1, binary.BigEndian.Uint64(change.Key[1:]))
		}
		require.NoError(t, after.Close())
	}
}

func (b *ballast) bytes() uint64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.held
}
