package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// The restored voters go on without the one that has the saved writes, and give its seat away before it returns.
func TestAHolderKeepsItsHistoryWhenTheOtherHasChangedCohort(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		saved, rival int
		away         time.Duration
	}{"the rival is longer": {1, 30, 0}, "the rival is shorter, and its blocks are gone": {30, 1, time.Hour}} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(6), Arcs: 1, Settings: wire.Settings{Voters: 4, ArcPeers: 64}})
			w.Filter(nil)
			w.put("k", "old")
			w.Run(3 * time.Second)
			restored, sound := w.voters("k")[:3], w.voters("k")[3]
			var backups []*kv.Memory
			for _, p := range restored {
				backups = append(backups, p.Disk().Backup())
			}
			for range c.saved {
				w.put("k", "saved")
			}
			w.Run(3 * time.Second)
			sound.Kill()
			killAll(restored)
			for i, p := range restored {
				p.Disk().Restore(backups[i])
			}
			restartAll(restored)
			w.Run(10 * time.Second)
			w.app = w.NewApp("shop")
			for range c.rival {
				w.put("other", "v")
			}
			require.True(t, w.Await(10*time.Minute, func() bool { return !slices.Contains(w.voters("k"), sound) }), "set-up: it loses its seat")
			w.Run(c.away)

			sound.Restart()
			before := *sound.Holding(0)
			w.Run(5 * time.Minute)
			require.True(t, warns(sound, "has two histories"), sound.Node.Status())
			require.Equal(t, before.Cohort, sound.Holding(0).Cohort)
			require.Equal(t, before.Height, sound.Holding(0).Height)
		})
	}
}

// expectHistoryKept backs up three voters, and then gives the fourth's seat to a peer that alone keeps the writes that follow.
// The three are restored, and end so many epochs of their own. That peer stays away a while longer, and returns.
func expectHistoryKept(t *testing.T, savedWrites int, rivalEpochs uint64, away time.Duration) {
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(5), Arcs: 1, Settings: wire.Settings{Voters: 4, ArcPeers: 64}})
	w.Filter(nil)
	w.put("k", "old")
	w.Run(3 * time.Second)
	restored, gone := w.voters("k")[:3], w.voters("k")[3]
	var backups []*kv.Memory
	for _, p := range restored {
		backups = append(backups, p.Disk().Backup())
	}
	fourth := func() *simring.Peer {
		return slices.DeleteFunc(w.voters("k"), func(p *simring.Peer) bool { return slices.Contains(restored, p) })[0]
	}
	gone.Kill()
	require.True(t, w.Await(10*time.Minute, func() bool { return fourth() != gone }), "set-up: the seat changes hands")
	sound := fourth()
	for range savedWrites {
		w.put("k", "saved")
	}
	w.Run(3 * time.Second)
	sound.Kill()
	killAll(restored)
	for i, p := range restored {
		p.Disk().Restore(backups[i])
	}
	restartAll(restored)
	for w.arc("k").Epoch < rivalEpochs {
		last := fourth()
		if last.Up() {
			last.Kill()
		}
		newcomer := w.Join(simring.PeerConfig{})
		require.True(t, w.Await(time.Hour, func() bool { return slices.Contains(w.voters("k"), newcomer) }), "set-up: the rival changes cohort")
	}

	w.Run(away)
	if away > 0 {
		restored[0].Kill() // or the word of all would end a lapse
	}
	sound.Restart()
	before := *sound.Holding(0)
	w.Run(5 * time.Minute)
	require.True(t, warns(sound, "has two histories"), sound.Node.Status())
	require.Equal(t, before.Cohort, sound.Holding(0).Cohort)
	require.Equal(t, before.Height, sound.Holding(0).Height)
}

func TestAVoterKeepsItsHistoryWhenTheBackupsAreOfAnEarlierEpoch(t *testing.T) {
	t.Parallel()
	t.Run("the rival's path shows another cohort", func(t *testing.T) { expectHistoryKept(t, 1, 2, 0) })
	t.Run("the rival's path skips the epoch, and it is shorter", func(t *testing.T) { expectHistoryKept(t, 100, 5, 0) })
}

// The rival's path skips the voter's epoch, so it looks like a true descendant's.
func TestAVoterKeepsItsHistoryHoweverFarTheOtherHasGone(t *testing.T) {
	t.Parallel()
	expectHistoryKept(t, 1, 5, 0)
}

// Its seat has lapsed, so it believes no path: after so long, the keys of its own cohort may have been retired.
func TestAVoterKeepsItsHistoryHoweverLongItWasAway(t *testing.T) {
	expectHistoryKept(t, 1, 2, longOutage)
}
