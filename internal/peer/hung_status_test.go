package peer_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/peer"
)

// hangOnANewLog runs a peer whose syncs have hung, and whose store has needed a new log since.
func hangOnANewLog(t *testing.T) peer.Home {
	var hanging atomic.Bool
	released := make(chan struct{})
	home, _ := lonelyHome(t, t.TempDir())
	p := start(t, home, peer.Options{
		FS: errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if hanging.Load() && op.Kind == errorfs.OpFileSyncData {
				<-released
			}
			return nil
		})),
	})
	hanging.Store(true)
	var writer sync.WaitGroup
	writer.Go(p.FillLog)
	t.Cleanup(writer.Wait)
	t.Cleanup(func() { close(released) })
	require.Eventually(t, p.DiskHangs, time.Minute, 100*time.Millisecond)
	return home
}

// The loop waits for a hung disk as soon as the store needs a new log.
func TestStatusNamesAHungDiskThoughTheLoopWaitsForIt(t *testing.T) {
	t.Parallel()
	_, err := hangOnANewLog(t).Status(t.Context())
	require.ErrorContains(t, err, "has not finished a sync")
}

func TestAPeerGoesOnAnsweringWhileItsDiskHangsOnANewLog(t *testing.T) {
	t.Parallel()
	if openbug.Fails(t, "R491", "has not finished a sync") {
		return
	}
	_, err := hangOnANewLog(t).Status(t.Context())
	require.NoError(t, err)
}
