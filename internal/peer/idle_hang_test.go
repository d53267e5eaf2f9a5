package peer_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/node"
	"github.com/lanternfield/ringcohort/internal/peer"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
)

// The three that would be left need all three to sign. The one with the hung disk has had nothing to sync since.
func TestNobodyLeavesAnIdleArcToAVoterWhoseDiskHangs(t *testing.T) {
	t.Parallel()
	var hanging atomic.Bool
	released := make(chan struct{})
	ring := peertest.Start(t, peertest.Config{Depth: new(uint8(0)), Tune: func(i int, options *peer.Options) {
		options.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if i == 0 && hanging.Load() && op.Kind == errorfs.OpFileSyncData {
				<-released
			}
			return nil
		}))
	}})
	defer close(released)
	time.Sleep(33 * time.Second)        // the overlay's next save is then due
	require.NoError(t, ring.Restart(3)) // which this uses up, so that the leave causes none
	time.Sleep(4 * time.Second)
	hanging.Store(true)
	ring.Running[1].Leave()
	require.Never(t, func() bool {
		return slices.ContainsFunc(ring.Running[2].Status().Arcs, func(arc node.ArcStatus) bool { return len(arc.Voters) < 4 })
	}, 10*time.Second, 100*time.Millisecond, "the cohort has shrunk")
}
