package simring_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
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

// Too few of the old voters stay to vouch for a copy, so the newcomers must get in by the old epoch's last blocks.
func TestACohortOfNewcomersThatMissedItsHandoffBegins(t *testing.T) {
	t.Parallel()
	for name, stall := range map[string]time.Duration{"the epoch ends without them": 0, "its end waits for an hour": time.Hour} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newHonestRing(t, simring.Config{Peers: simring.Servers(4), Settings: wire.Settings{Voters: 4, ArcPeers: 1000}})
			require.NoError(t, w.app.Put("k", "saved"))
			old := w.Voters(0)
			for i := range 600 { // so the newcomers, who are fed in batches, lack committed blocks
				w.After(time.Duration(i)*100*time.Millisecond, func() { w.app.Go(client.Txn{Ops: []client.Op{{Kind: client.OpAdd, Key: "n", Amount: 1}}}) })
			}
			fresh, _ := cutOffNewcomers(t, w, 3)
			if stall > 0 {
				later := map[wire.Round]bool{} // the ending block is certified, and those that would commit it are not
				w.Filter(func(_, _ *sim.Host, m wire.Message) bool {
					if p, ok := m.(*wire.Proposal); ok && len(p.Block.Next) == 0 {
						later[p.Block.Round] = true
					}
					ballot, ok := m.(*wire.Ballot)
					return !ok || !later[ballot.Round]
				})
				w.Run(300 * time.Millisecond)
				heal := w.Partition(simring.Hosts(old[:2]...)...)
				w.Run(stall)
				require.Zero(t, w.Arc(0).Epoch, "set-up: the end waits")
				w.Filter(nil)
				heal()
			}
			require.True(t, w.Await(5*time.Minute, func() bool { return w.seated(0, fresh...) >= 3 }), "set-up: they are seated")
			w.Run(5 * time.Minute)
			w.Heal()
			require.NoError(t, w.serves("k", 5*time.Minute))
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
	heal()
	// They still reach the voters, or they would keep the arc.
	w.Filter(func(_, to *sim.Host, m wire.Message) bool {
		return is[*wire.Ping](m) || !slices.Contains(simring.Hosts(fresh...), to)
	})
	w.Run(3 * time.Minute)
	for _, p := range fresh {
		require.Nil(t, p.Holding(0), "set-up: it has given the arc up")
		p.Kill()
		p.Disk().Write([]kv.Change{{Key: kv.LostWritesKey, Value: []byte{1}}})
		p.Restart()
	}
	w.Filter(nil)
	w.Run(3 * time.Minute)
	up, current := w.census(0)
	require.Equal(t, []int{19, 12}, []int{up, current})
}
