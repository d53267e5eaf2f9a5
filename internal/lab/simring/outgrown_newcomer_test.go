package simring_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
)

// The newcomer copies a small arc, and is still fetching a burst of writes when its seat falls due.
func TestANewcomerIsNotSeatedInAnArcThatHasOutgrownIt(t *testing.T) {
	t.Parallel()
	for capacity, seats := range map[uint64]int{12e6: 0, 100e6: 1} {
		w := newHonestRing(t, simring.Config{World: sim.Config{Link: sim.Link{RTT: 4 * time.Millisecond}}, Peers: simring.Servers(1), Settings: unsplit})
		newcomer := w.Join(simring.PeerConfig{Capacity: capacity, Link: homeLink(2)})
		require.True(t, w.Await(time.Minute, func() bool { held := newcomer.Holding(0); return held != nil && held.Current }), "set-up: it copies")
		for i := range 25 {
			require.NoError(t, w.app.Put(fmt.Sprint(i), strings.Repeat("v", 1e6)))
		}
		require.Zero(t, w.seated(0, newcomer), "set-up: the burst comes first")
		(&changeover{fresh: []*simring.Peer{newcomer}}).hideBacklogs()
		w.Await(40*time.Second, func() bool { return w.seated(0, newcomer) > 0 })
		require.Equal(t, seats, w.seated(0, newcomer), "with room for %d bytes", capacity)
	}
}
