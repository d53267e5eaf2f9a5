package peer_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/peer"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
)

// Status tries again to delete old files, and a failed store parks whoever does that.
func TestStatusReturnsIfTheStoreFailsDuringIt(t *testing.T) {
	t.Parallel()
	var asking, broken atomic.Bool
	failed := make(chan struct{})
	fail := sync.OnceFunc(func() { close(failed) })
	breakDisk := sync.OnceFunc(func() {
		broken.Store(true)
		<-failed
		time.Sleep(100 * time.Millisecond) // for the fence to begin closing
	})
	ring := peertest.Start(t, peertest.Config{Depth: new(uint8(0)), Tune: func(i int, options *peer.Options) {
		if i > 0 {
			return
		}
		options.Embedded, options.Fatal = true, func(error) { fail() }
		options.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			switch {
			case op.Kind == errorfs.OpRemove && strings.HasPrefix(filepath.Base(op.Path), "OPTIONS-"):
				return syscall.EPERM
			case op.Kind == errorfs.OpRemove && filepath.Ext(op.Path) == ".log":
				if asking.Load() {
					breakDisk()
				}
				return syscall.EPERM
			case broken.Load() && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData):
				return syscall.EIO
			}
			return nil
		}))
	}})
	require.NoError(t, ring.Restart(0))
	phone, client := ring.Running[0], connect(t, ring, 30*time.Second)
	require.Eventually(t, func() bool {
		var files int
		_, _ = fmt.Sscan(strings.Join(phone.Status().Warnings, " "), &files)
		return files >= 2 && current(phone)
	}, time.Minute, 10*time.Millisecond)

	asking.Store(true)
	warnings := make(chan []string, 1)
	go func() { warnings <- phone.Status().Warnings }()
	require.Eventually(t, func() bool { return put(t, client, "k", nil) == nil && phone.Failure() != nil }, time.Minute, 10*time.Millisecond)
	select {
	case got := <-warnings:
		require.Equal(t, []string{phone.Failure().Error()}, got)
	case <-time.After(20 * time.Second):
		t.Fatal("Status hangs")
	}
}
