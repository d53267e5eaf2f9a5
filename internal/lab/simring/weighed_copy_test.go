package simring_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
)

// The copy outruns the weighing of its arcs, which a peer with a small capacity must wait for.
func TestAFastCopyThatFitsNeitherStallsNorAdvisesDeleting(t *testing.T) {
	t.Parallel()
	w := newHonestRing(t, simring.Config{World: sim.Config{Link: sim.Link{RTT: time.Millisecond}}, Peers: simring.Servers(4), Arcs: 2})
	for i := range 100 {
		require.NoError(t, w.app.Put(fmt.Sprint("key", i), string(make([]byte, 200_000))))
	}
	p := w.Peers[0]
	copyTime := func(capacity uint64) time.Duration {
		p.Wipe()
		p.SetCapacity(capacity)
		p.Restart()
		require.True(t, w.RunUntil(time.Minute, func() bool { return p.Holding(0) != nil && p.Holding(1<<63) != nil }))
		began := w.Elapsed()
		for p.Holding(0) == nil || p.Holding(0).Copying || p.Holding(1<<63) == nil || p.Holding(1<<63).Copying {
			w.Run(5 * time.Millisecond)
			require.NotContains(t, fmt.Sprint(p.Node.Status().Warnings), "delete")
			require.Less(t, w.Elapsed()-began, time.Minute)
		}
		return w.Elapsed() - began
	}
	ample := copyTime(100e9)
	w.Run(10 * time.Second)
	require.Less(t, copyTime(40e6), ample+time.Second)
}
