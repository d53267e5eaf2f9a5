package main

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/peer"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
)

// A survivor answers the count at once, but gives its statement only when its halt is on the disk.
func TestRecoveryWaitsForSurvivorsWithSlowDisks(test *testing.T) {
	test.Parallel()
	var stalled sync.RWMutex
	disks := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData {
			stalled.RLock()
			defer stalled.RUnlock()
		}
		return nil
	}))
	ring := peertest.Start(test, peertest.Config{LastSeatFirst: true, Depth: new(uint8(0)), Tune: func(_ int, options *peer.Options) { options.FS = disks }})
	t := terminal{test, ring.Dir}
	t.run("put k v --app app.json --timeout 30s")
	require.NoError(t, errors.Join(ring.Stop(2), ring.Stop(3)))
	stalled.Lock()
	time.AfterFunc(8*time.Second, stalled.Unlock)
	require.Contains(t, t.run("recover * --steward steward --timeout 2s"), "2 of 4 voters survive")
	require.Equal(t, "v\n", t.run("get k --app app.json --timeout 30s"))
}
