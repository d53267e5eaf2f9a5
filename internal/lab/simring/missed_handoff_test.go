package simring_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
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
			w := newHonestRing(t, simring.Config{Peers: simring.Servers(30), Settings: unsplit})
			require.NoError(t, w.app.Put("k", "saved"))
			old := w.Voters(0)
			_, heal := cutOffNewcomers(t, w, test.newcomers)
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

// cutOffNewcomers has peers join, and cuts them off as the block that seats them is proposed.
func cutOffNewcomers(t *testing.T, w *honestRing, count int) (fresh []*simring.Peer, heal func()) {
	for range count {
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
	return fresh, w.Partition(simring.Hosts(fresh...)...)
}

// The same newcomers find that their stores have gone back in time, so they may have voted after all.
func TestLostWritesVoidWhatAPeerKnewOfArcsThatItGaveUp(t *testing.T) {
	t.Parallel()
	w := newHonestRing(t, simring.Config{Peers: simring.Servers(30), Settings: unsplit})
	require.NoError(t, w.app.Put("k", "saved"))
	fresh, heal := cutOffNewcomers(t, w, 7)
	w.Run(3 * time.Minute)
	for _, p := range fresh {
		require.Nil(t, p.Holding(0), "set-up: it has given the arc up")
		p.Kill()
		p.Disk().Write([]kv.Change{{Key: kv.LostWritesKey, Value: []byte{1}}})
		p.Restart()
	}
	heal()
	w.Run(3 * time.Minute)
	up, current := w.census(0)
	require.Equal(t, []int{19, 12}, []int{up, current})
}
