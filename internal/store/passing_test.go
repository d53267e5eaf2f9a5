package store

import (
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
)

func openOn(files vfs.FS) (*Store, error) {
	return Open(Config{Dir: "home/data", FS: files, MemoryBytes: 4 << 20, Post: func(call func()) { call() }})
}

func savedHome(t *testing.T) *vfs.MemFS {
	mem := vfs.NewCrashableMem()
	s, err := openOn(mem)
	require.NoError(t, err)
	s.Write([]kv.Change{{Key: []byte("dk"), Value: []byte("saved")}})
	require.NoError(t, s.Close())
	return mem
}

// One read of data.synced fails. That start may fail too, but the next must find the store whole.
func TestAFailedReadOfTheMarkIsNoLoss(t *testing.T) {
	mem := savedHome(t)
	if s, err := openOn(errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, MarkSuffix) {
			return syscall.EIO
		}
		return nil
	}))); err == nil {
		require.NoError(t, s.Close())
	}
	s, err := openOn(mem)
	require.NoError(t, err)
	defer s.Close()
	require.Nil(t, s.Get(kv.LostWritesKey), "a whole store is taken to have lost writes")
}

// The power fails at each step of a start, on a file system that may keep any of a directory's unsynced entries.
func TestAPowerCutDuringAStartIsNoDamage(t *testing.T) {
	mem, random := savedHome(t), rand.New(rand.NewPCG(1, 2))
	cuts := make(chan *vfs.MemFS, 4096)
	s, err := openOn(errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		for i := 0; i < 16 && op.Kind.ReadOrWrite() == errorfs.OpIsWrite; i++ {
			cuts <- mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random})
		}
		return nil
	})))
	require.NoError(t, err)
	require.NoError(t, s.Close())
	close(cuts)
	for cut := range cuts {
		after, err := openOn(cut)
		require.NoError(t, err)
		require.Equal(t, "saved", string(after.Get([]byte("dk"))))
		require.NoError(t, after.Close())
	}
}
