package peer_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/peer"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
)

func TestPeersWhoseDisksAreSwappedRefuseEachOthersVotes(t *testing.T) {
	t.Parallel()
	ring := peertest.Start(t, peertest.Config{})
	client := connect(t, ring, time.Minute)
	require.NoError(t, put(t, client, "k", []byte("v")))
	require.NoError(t, errors.Join(ring.Stop(0), ring.Stop(1)))
	swap := func() {
		a, b, aside := filepath.Join(ring.Peers[0].Home, "data"), filepath.Join(ring.Peers[1].Home, "data"), filepath.Join(ring.Dir, "aside")
		require.NoError(t, errors.Join(os.Rename(a, aside), os.Rename(b, a), os.Rename(aside, b)))
	}
	swap()
	require.ErrorContains(t, ring.Restart(0), "belongs to peer")
	require.ErrorContains(t, ring.Restart(1), "belongs to peer")
	swap()
	require.NoError(t, errors.Join(ring.Restart(0), ring.Restart(1)))
	require.NoError(t, put(t, client, "k", []byte("w")))
}

func TestAnotherPeersStoreIsLeftAsItWasThoughItIsDamaged(t *testing.T) {
	t.Parallel()
	ring := peertest.Start(t, peertest.Config{})
	require.NoError(t, errors.Join(ring.Stop(0), ring.Stop(1)))
	data := filepath.Join(ring.Peers[0].Home, "data")
	require.NoError(t, errors.Join(os.RemoveAll(data), os.Rename(filepath.Join(ring.Peers[1].Home, "data"), data)))
	for range 2 {
		before, _ := filepath.Glob(filepath.Join(data, "*"))
		require.ErrorContains(t, ring.Restart(0), "belongs to peer")
		after, _ := filepath.Glob(filepath.Join(data, "*"))
		require.Equal(t, before, after)
		require.NoError(t, os.WriteFile(filepath.Join(data, "DAMAGED"), nil, 0o600))
	}
}

func TestADiskThatIsNotMountedIsNotTakenForDamage(t *testing.T) {
	home, _ := lonelyHome(t, t.TempDir())
	data, disk := filepath.Join(string(home), "data"), filepath.Join(t.TempDir(), "disk")
	require.NoError(t, errors.Join(os.Rename(data, disk+".unmounted"), os.Symlink(disk, data)))
	_, err := peer.Start(peer.Options{Home: string(home)})
	require.ErrorContains(t, err, "mount that disk")
	require.NoError(t, os.Mkdir(disk, 0o700))
	_, err = peer.Start(peer.Options{Home: string(home)})
	require.ErrorContains(t, err, "mount that disk", "the link is to the mount point itself")
	require.NoError(t, os.WriteFile(filepath.Join(disk, "NOT_MOUNTED"), nil, 0o600))
	_, err = peer.Start(peer.Options{Home: string(home)})
	require.ErrorContains(t, err, "mount that disk", "the mount point has a file of its own")
	require.NoError(t, errors.Join(os.RemoveAll(disk), os.Rename(disk+".unmounted", disk)))
	require.NotEmpty(t, start(t, home, peer.Options{}).Status().Arcs)
}

func TestAnyOneMarkKeepsAHomeFromBeingFoundedAgain(t *testing.T) {
	home, ring := lonelyHome(t, t.TempDir())
	require.NoError(t, errors.Join(os.RemoveAll(filepath.Join(string(home), "data")), os.Remove(filepath.Join(string(home), "started.json"))))
	require.ErrorContains(t, home.Found(ring.Founding, nil), "already been founded")
}
