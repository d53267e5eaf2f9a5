package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
)

// A sponsor retires its machines with `leave`: 18 of an arc's 26 holders, and a moment later the peers
// that were invited in their place. Each stops only once its status lists no arc. The settings are the defaults.
func TestInvitedPeersThatLeaveDoNotStopTheArc(t *testing.T) {
	t.Parallel()
	for _, gap := range []time.Duration{2100, 2200, 2300, 2400, 2500} {
		t.Run(fmt.Sprint(gap*time.Millisecond), func(t *testing.T) {
			w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(64)})
			w.put("k", "saved")
			at := w.app.Position("k")
			members := slices.Concat(w.Voters(at), w.Standbys(at))
			for _, p := range members[8:] {
				p.Leave()
			}
			invited := func() []*simring.Peer {
				return slices.DeleteFunc(slices.Clone(w.Peers), func(p *simring.Peer) bool {
					return !p.Up() || slices.Contains(members, p) || p.Holding(at) == nil
				})
			}
			require.True(t, w.Await(time.Minute, func() bool { return len(invited()) >= 7 }), "set-up: others are invited")
			w.Run(gap * time.Millisecond)
			for _, p := range invited() {
				p.Leave()
			}
			w.Run(3 * time.Minute)
			got, err := w.NewApp("shop").Get("k")
			require.NoError(t, err)
			require.Equal(t, "saved", string(got.Value))
		})
	}
}
