package peer

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestABusyPeerKeepsItsThreadsThroughALull(t *testing.T) {
	var th threads
	require.False(t, th.busy(0.3))
	require.True(t, th.busy(0.9))
	for range 3 * calmLooks {
		require.True(t, th.busy(0.3))
	}
	for range calmLooks - 1 {
		require.True(t, th.busy(0.05))
	}
	require.False(t, th.busy(0.05))
}

func TestAQuietProcessHasOneThreadAndABusyOneAll(t *testing.T) {
	t.Setenv("GOMAXPROCS", "")
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	runtime.SetDefaultGOMAXPROCS()
	all := runtime.GOMAXPROCS(0)
	var used atomic.Int64
	var fitting sync.WaitGroup
	defer fitting.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	fitting.Go(func() { fitThreads(ctx, func() (time.Duration, bool) { return time.Duration(used.Load()), true }) })
	require.Eventually(t, func() bool { return runtime.GOMAXPROCS(0) == 1 }, time.Minute, 10*time.Millisecond)
	used.Add(int64(time.Minute))
	require.Eventually(t, func() bool { return runtime.GOMAXPROCS(0) == all }, time.Minute, 10*time.Millisecond)
}
