package peer_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/peer"
)

func TestAPeerThatIsToldToStopDoesSoThoughItsDiskHangs(t *testing.T) {
	t.Parallel()
	var hanging atomic.Bool
	home, _ := lonelyHome(t, t.TempDir())
	files := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if hanging.Load() && (op.Kind == errorfs.OpFileSyncData || op.Kind == errorfs.OpFileSync) {
			select {}
		}
		return nil
	}))
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan error, 1)
	go func() {
		ended <- peer.RunAndStopInTime(ctx, peer.Options{Home: string(home), FS: files, Embedded: true})
	}()
	require.Eventually(t, func() bool {
		_, err := home.Status(t.Context())
		return err == nil
	}, time.Minute, 100*time.Millisecond)
	hanging.Store(true)
	stop()
	select {
	case err := <-ended:
		require.ErrorContains(t, err, "check the disk")
	case <-time.After(time.Minute):
		t.Fatal("the peer still runs")
	}
}
