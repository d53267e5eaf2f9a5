package node_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

var rollbacks = flag.Uint64("rollbacks", 12, "how many histories the search for an old answer after a return to snapshots tries")

// All lose power, and most go back to snapshots, which may be from before a handoff. One holder that the snapshots name is sound, and starts last.
func TestNoReturnToSnapshotsGivesAnOldAnswerWhileOneHolderIsSound(t *testing.T) {
	t.Parallel()
	for seed := range *rollbacks {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			dice := rand.New(rand.NewPCG(seed, 3))
			voters := 4 + 3*dice.IntN(2)
			peers := simring.Servers(voters + 3)
			for i := range dice.IntN(4) {
				peers[len(peers)-1-i].NAT = true
			}
			w := newWorld(t, simring.Config{World: sim.Config{Seed: seed}, Peers: peers, Arcs: 1, Settings: wire.Settings{Voters: uint8(voters), Standbys: 2, ArcPeers: 64}})
			w.put("k", "old")
			w.Run(10 * time.Second)
			named, snapshots := slices.Concat(w.voters("k"), w.Standbys(0)), map[*simring.Peer]*kv.Memory{}
			for _, p := range w.Peers {
				snapshots[p] = p.Disk().Backup()
			}
			if leaver := named[dice.IntN(voters)]; dice.IntN(2) == 0 {
				leaver.Kill()
				w.Run(2 * time.Minute)
			}
			w.put("k", "saved")
			w.Run(5 * time.Second)
			named = slices.DeleteFunc(named, func(p *simring.Peer) bool { return !p.Up() || p.Holding(0) == nil })
			sound := named[dice.IntN(len(named))]
			standby := !slices.Contains(w.voters("k"), sound)
			cutPower(w.Peers)
			for _, i := range dice.Perm(len(w.Peers)) {
				if p := w.Peers[i]; p != sound {
					if dice.IntN(8) > 0 {
						p.Disk().Restore(snapshots[p])
					}
					p.Restart()
					w.Run(time.Duration(dice.IntN(3000)) * time.Millisecond)
				}
			}
			w.Run(20 * time.Second)
			neverOld(t, w.NewApp("shop"))
			sound.Restart()
			for range dice.IntN(4) { // it may be heard, and be gone again before its blocks are
				w.Run(time.Duration(dice.IntN(400)) * time.Millisecond)
				sound.PowerOff()
				neverOld(t, w.NewApp("shop"))
				w.Run(10 * time.Second)
				neverOld(t, w.NewApp("shop"))
				sound.Restart()
			}
			w.app = w.NewApp("shop")
			neverOld(t, w.app)
			w.Run(2 * time.Minute)
			if _, err := w.app.Get("k"); err != nil && standby { // it lacks the block that committed the last write
				t.Log("the stewards recover the arc")
				s := w.newSteward("k")
				s.publish(s.plan().Revived)
				w.Run(time.Minute)
			}
			w.expect("k", "saved")
			w.put("k", "new")
		})
	}
}
