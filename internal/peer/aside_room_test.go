package peer_test

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/jsonfile"
	"github.com/lanternfield/ringcohort/internal/peer"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
)

// filledByAside shows no free room while a store is set aside.
type filledByAside struct{ vfs.FS }

func (f filledByAside) GetDiskUsage(dir string) (vfs.DiskUsage, error) {
	usage, err := f.FS.GetDiskUsage(dir)
	if jsonfile.Exists(filepath.Join(dir, "data.damaged")) {
		usage.AvailBytes = 0
	}
	return usage, err
}

func TestASetAsideStoreGivesWayToACopyThatNeedsItsRoom(t *testing.T) {
	t.Parallel()
	ring := peertest.Start(t, peertest.Config{Depth: new(uint8(0)), Tune: func(_ int, o *peer.Options) { o.FS = filledByAside{vfs.Default} }})
	client := connect(t, ring, time.Minute)
	for i := range 40 {
		require.NoError(t, put(t, client, fmt.Sprint(i), make([]byte, 1<<20)))
	}
	damage(t, ring)
	require.NoError(t, ring.Restart(0))
	require.Eventually(t, func() bool {
		arcs := ring.Running[0].Status().Arcs
		return len(arcs) > 0 && arcs[0].CopyLacksRoom
	}, 2*time.Minute, 50*time.Millisecond, "the copy goes on past the disk's end")
	ageAside(ring)
	require.Eventually(t, func() bool { return current(ring.Running[0]) }, 2*time.Minute, 50*time.Millisecond)
}
