package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Some voters' whole homes are restored from older copies. The others stay up and in reach, with
// every saved write. Nobody lies, and no message is lost.
func TestRestoredHomesCatchUpWithTheVotersThatStayedUp(t *testing.T) {
	t.Parallel()
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		// away voters, which follow the restored ones, miss the last writes and come back at the same time.
		voters, restored, away int
		// near is the restored voters' round trip, and far the others'. A path has the mean of its ends.
		near, far time.Duration
	}{
		"control, 12 of 19":             {19, 12, 0, 80 * ms, 300 * ms},
		"13 of 19, the others farther":  {19, 13, 0, 80 * ms, 300 * ms},
		"7 of 19, and 6 that were away": {19, 7, 6, 80 * ms, 300 * ms},
		"3 of 4 on one machine":         {4, 3, 0, 2 * ms, 200 * ms},
	} {
		for seed := uint64(1); seed <= 3; seed++ {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				peers := simring.Servers(c.voters)
				for i := range peers {
					peers[i].Link = sim.Link{RTT: c.near}
					if i >= c.restored+c.away {
						peers[i].Link = sim.Link{RTT: c.far}
					}
				}
				w := newWorld(t, simring.Config{
					World: sim.Config{Seed: seed}, Peers: peers, Arcs: 1, Settings: wire.Settings{Voters: uint8(c.voters), ArcPeers: 1000},
				})
				w.Filter(nil)
				restored := w.Peers[:c.restored]
				w.put("k", "old")
				w.Run(time.Second)
				var backups []*kv.Memory
				for _, p := range restored {
					backups = append(backups, p.Disk().Backup())
				}
				away := w.Peers[c.restored : c.restored+c.away]
				for _, p := range away {
					p.Kill()
				}
				w.app.Timeout = 15 * time.Second
				w.put("k", "after any failover")
				w.fill(20)
				w.put("k", "saved")
				w.Run(2 * time.Second)

				for _, p := range restored {
					p.Kill()
				}
				w.Run(10 * time.Second)
				for i, p := range restored {
					p.Disk().Restore(backups[i])
					p.Restart()
				}
				for _, p := range away {
					p.Restart()
				}
				app := w.NewApp("shop")
				first, firstErr := app.Get("k")
				afterErr := app.Put("after", "saved too")
				w.Run(5 * time.Minute)
				last, lastErr := app.Get("k")
				after, _ := app.Get("after")
				var views []string
				for _, p := range []*simring.Peer{w.Peers[0], w.Peers[c.voters-1]} {
					arc := p.Holding(0)
					views = append(views, fmt.Sprintf("height %d current %v copied %v warnings %d", arc.Height, arc.Current, p.Node.Status().HandoffBytesIn > 0, len(p.Node.Status().Warnings)))
				}
				t.Logf("at once k = %q (%v); 5 minutes later k = %q (%v), after = %q (put: %v); one restored voter and one other: %q",
					first.Value, firstErr, last.Value, lastErr, after.Value, afterErr, views)

				// A refusal at first is no wrong answer.
				assert.True(t, firstErr != nil || string(first.Value) == "saved", "a read went back")
				assert.NoError(t, lastErr, "the arc has stopped")
				assert.True(t, lastErr != nil || string(last.Value) == "saved", "a saved write is lost")
				assert.True(t, lastErr != nil || afterErr != nil || string(after.Value) == "saved too", "a write that was saved after the restore is lost")
			})
		}
	}
}
