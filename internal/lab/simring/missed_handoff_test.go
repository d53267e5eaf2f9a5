package simring_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Newcomers have copied the arc and said that they are ready. They are cut off just as the block that seats them
// is proposed, and come back with their disks as they were.
func TestNewVotersThatMissTheirHandoffStillCount(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		newcomers, deaths int
		away              time.Duration
	}{
		"control, 7 are cut off for a minute":   {7, 0, time.Minute},
		"7 are cut off for 3 minutes":           {7, 0, 3 * time.Minute},
		"3 are cut off, and 4 other voters die": {3, 4, 3 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := bugSNew(t, simring.Config{Peers: simring.Servers(30), Settings: bugSOneArc})
			require.NoError(t, w.app.Put("k", "saved"))
			old := w.Voters(0)
			var fresh []*simring.Peer
			for range test.newcomers {
				fresh = append(fresh, w.admitNear(ring.Arc{}, simring.PeerConfig{}))
				fresh[len(fresh)-1].Restart()
			}
			proposed := false
			w.Filter(func(_, _ *sim.Host, m wire.Message) bool {
				if p, ok := m.(*wire.Proposal); ok && len(p.Block.Next) > 0 {
					proposed = true
				}
				return true
			})
			require.True(t, w.RunUntil(2*time.Minute, func() bool { return proposed }))
			heal := w.Partition(simring.Hosts(fresh...)...)
			w.Run(2 * time.Second)
			for _, p := range old[5:][:test.deaths] {
				p.Kill()
			}
			w.Run(test.away)
			heal()

			err := w.serves("k", 20*time.Minute)
			up, current := w.census(0)
			t.Logf("%d of 19 voters are running, and %d may vote", up, current)
			require.NoError(t, err, "20 minutes after the cut healed")
		})
	}
}
