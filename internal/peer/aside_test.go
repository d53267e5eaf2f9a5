package peer_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
	"github.com/lanternfield/ringcohort/internal/store"
)

// damage stops a peer, and spoils its manifest. Its tables stay whole.
func damage(t *testing.T, ring *peertest.Ring) {
	require.NoError(t, ring.Restart(0))
	require.NoError(t, ring.Stop(0))
	manifests, err := filepath.Glob(filepath.Join(ring.Peers[0].Home, "data", "MANIFEST-*"))
	require.NoError(t, err)
	for _, path := range manifests {
		require.NoError(t, os.Remove(path))
	}
}

// plant stands for an app's sealed value, under a key that no arc's copy replaces.
func plant(t *testing.T, ring *peertest.Ring) (holds func() bool) {
	value, home := []byte(rand.Text()), ring.Peers[0].Home
	require.NoError(t, ring.Stop(0))
	disk, err := store.Open(store.Config{Dir: filepath.Join(home, "data")})
	require.NoError(t, err)
	disk.Write([]kv.Change{{Key: []byte("d\xff"), Value: value}})
	require.NoError(t, disk.Close())
	return func() (found bool) {
		_ = filepath.WalkDir(home, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Name() != store.BallastFile {
				data, _ := os.ReadFile(path)
				found = found || bytes.Contains(data, value)
			}
			return nil
		})
		return found
	}
}

// ageAside lets the files' dates stand in for 17 hours.
func ageAside(ring *peertest.Ring) {
	then := time.Now().Add(-17 * time.Hour)
	_ = filepath.WalkDir(filepath.Join(ring.Peers[0].Home, "data", "data.damaged"), func(path string, _ fs.DirEntry, _ error) error {
		return os.Chtimes(path, then, then)
	})
}

// The peer has copied its arc afresh and stays connected.
func TestASetAsideStoreIsErasedInTime(t *testing.T) {
	t.Parallel()
	ring := peertest.Start(t, peertest.Config{Depth: new(uint8(0))})
	holds := plant(t, ring)
	damage(t, ring)
	require.NoError(t, ring.Restart(0))
	require.Eventually(t, func() bool { return current(ring.Running[0]) }, 2*time.Minute, 50*time.Millisecond)
	ageAside(ring)
	require.NoError(t, ring.Restart(0))
	require.Eventually(t, func() bool { return !holds() }, 65*time.Second, time.Second, "the value is still in the peer's files")
}

// The other holders are off, so the new store has copied nothing when the same fault strikes again.
func TestAnEmptyStoreDoesNotDisplaceTheOneWithTheData(t *testing.T) {
	t.Parallel()
	ring := peertest.Start(t, peertest.Config{Depth: new(uint8(0))})
	for i := 1; i < 4; i++ {
		require.NoError(t, ring.Stop(i))
	}
	holds := plant(t, ring)
	damage(t, ring)
	require.NoError(t, ring.Restart(0))
	require.True(t, holds(), "set-up: the first store is kept")
	damage(t, ring)
	require.NoError(t, ring.Restart(0))
	require.True(t, holds(), "the only store with data was deleted to keep an empty one")
}

// Every peer is in touch with the others, and none holds anything.
func TestASetAsideStoreIsKeptWhileItsArcHasNoHolder(t *testing.T) {
	t.Parallel()
	ring := peertest.Start(t, peertest.Config{Depth: new(uint8(0))})
	for i := 1; i < 4; i++ {
		require.NoError(t, errors.Join(ring.Stop(i), os.RemoveAll(filepath.Join(ring.Peers[i].Home, "data"))))
	}
	holds := plant(t, ring)
	damage(t, ring)
	for i := range 4 {
		require.NoError(t, ring.Restart(i))
	}
	ageAside(ring)
	require.Never(t, func() bool { return !holds() }, 35*time.Second, time.Second, "the last copy was erased")
	require.Empty(t, ring.Running[0].Status().Arcs)
}
