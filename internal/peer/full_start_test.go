package peer_test

import (
	"context"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/peer"
)

func TestAPeerThatIsStartedOnAFullDiskRunsOnceThereIsRoom(t *testing.T) {
	for name, refused := range map[string]errorfs.OpKind{"its folder": errorfs.OpMkdirAll, "its store's files": errorfs.OpFileWrite} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var refusals atomic.Int64
			home, _ := lonelyHome(t, t.TempDir())
			files := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == refused && refusals.Add(1) <= 2 {
					return syscall.ENOSPC
				}
				return nil
			}))
			ctx, stop := context.WithCancel(t.Context())
			ended := make(chan error, 1)
			go func() { ended <- peer.RunAndStopInTime(ctx, peer.Options{Home: string(home), FS: files}) }()
			require.Eventually(t, func() bool {
				_, err := home.Status(t.Context())
				return err == nil || len(ended) > 0
			}, time.Minute, 100*time.Millisecond)
			stop()
			require.NoError(t, <-ended)
			require.Greater(t, refusals.Load(), int64(2))
		})
	}
}
