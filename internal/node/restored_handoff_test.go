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
