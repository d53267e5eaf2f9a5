package logfs

import (
	"bytes"
	"crypto/rand"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestALogHasEveryByteOnceItIsSyncedOrClosed(t *testing.T) {
	dir := t.TempDir()
	first, second := filepath.Join(dir, "1.log"), filepath.Join(dir, "2.log")
	sizes := rapid.SampledFrom([]int{0, 1, 700, 4095, 4096, 4097, 32 << 10, 256<<10 - 1, 256 << 10, 600 << 10})
	fill := func(path string, log vfs.File, seed int) {
		var all []byte
		check := func() {
			stored, err := os.ReadFile(path)
			require.NoError(t, err)
			require.True(t, bytes.HasPrefix(stored, all), "seed %d, after %d bytes", seed, len(all))
		}
		for i, size := range rapid.SliceOfN(sizes, 12, 12).Example(seed) {
			data := make([]byte, size)
			_, _ = rand.Read(data)
			n, err := log.Write(data)
			require.NoError(t, err)
			require.Equal(t, size, n)
			if all = append(all, data...); (i+seed)%3 > 0 {
				require.NoError(t, log.SyncData())
				check()
			}
		}
		require.NoError(t, log.Close())
		check()
	}
	for seed := range 10 {
		log, err := Default.Create(first, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		require.NoError(t, log.Preallocate(0, int64(seed)*100_000+1))
		fill(first, log, seed)
		log, err = Default.ReuseForWrite(first, second, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		fill(second, log, seed+100)
	}
}
