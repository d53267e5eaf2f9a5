package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Every member that accepts connections is restored. The others cannot be dialled, and must find them again.
func TestRestoredVotersWaitForSoundOnesThatOnlyDialOut(t *testing.T) {
	t.Parallel()
	for _, off := range []time.Duration{0, 20 * time.Second, 3 * time.Minute, time.Hour} {
		t.Run(fmt.Sprint("off for ", off), func(t *testing.T) {
			peers := simring.Servers(7)
			peers[5].NAT, peers[6].NAT = true, true
			w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: peers, Arcs: 1, Settings: wire.Settings{Voters: 7, ArcPeers: 64}})
			w.Filter(nil)
			w.put("k", "old")
			w.Run(3 * time.Second)
			restored := w.Peers[:5]
			var backups []*kv.Memory
			for _, p := range restored {
				backups = append(backups, p.Disk().Backup())
			}
			w.put("k", "saved")
			w.Run(3 * time.Second)
			killAll(restored)
			w.Run(off)
			for i, p := range restored {
				p.Disk().Restore(backups[i])
			}
			restartAll(restored)
			app, began := w.NewApp("shop"), w.Elapsed()
			for w.Elapsed() < began+2*time.Minute {
				neverOld(t, app)
				w.Run(time.Second)
			}
			if off == time.Hour { // the blocks are pruned, and two voters are too few to vouch for a copy
				w.Run(time.Minute)
				require.True(t, warns(restored[0], "lacks saved writes"), restored[0].Node.Status().Warnings)
				w.expectRefused(app, "k")
				return
			}
			w.expect("k", "saved")
			require.False(t, slices.ContainsFunc(w.Peers, func(p *simring.Peer) bool { return warns(p, "two histories") }))
		})
	}
}
