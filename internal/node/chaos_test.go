package node_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

var seeds = flag.Uint64("seeds", 24, "how many seeds the random fault tests try")

// Small cohorts make quorums tight and epochs frequent, so that few seeds reach rare branches.
// One peer, the most that a cohort of four bears, runs twice and may lose its disk.
func TestRandomFaultsLoseNothing(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, simring.Config{
				World: sim.Config{Seed: seed}, Peers: simring.Servers(10), Arcs: 2,
				Settings: wire.Settings{Voters: 4 + 3*uint8(seed%2), Standbys: 2, ArcPeers: 4},
			})
			bank := w.openBank(200 * time.Millisecond)
			traitor := w.coordinator(account(0))
			w.SetChaos(sim.Chaos{Drop: 0.02, Repeat: 0.02, Delay: 0.05, MaxDelay: time.Second, Recode: true})
			for range 25 {
				w.strike(traitor)
				w.Run(time.Duration(w.Rand().IntN(6000)) * time.Millisecond)
			}
			w.Run(time.Minute)
			w.SetChaos(sim.Chaos{})
			w.Run(10 * time.Second)
			require.Positive(t, bank.audit())
		})
	}
}

// strike starts one fault, which mends itself within a minute.
func (w *world) strike(traitor *simring.Peer) {
	random := w.Rand()
	p, lasts := w.Peers[random.IntN(len(w.Peers))], time.Duration(1+random.IntN(1<<random.IntN(16)))*time.Millisecond*3/2
	if key := account(random.IntN(accounts)); random.IntN(2) == 0 && w.coordinator(key) != nil {
		p = w.coordinator(key)
	}
	if !p.Up() || p.Frozen() {
		return
	}
	switch random.IntN(9) {
	case 0:
		p.Kill()
		w.After(lasts, p.Restart)
	case 1:
		p.PowerOff()
		w.After(lasts, p.Restart)
	case 2:
		p.Freeze()
		w.After(lasts, p.Thaw)
	case 3:
		w.After(lasts, w.Partition(p.Host, w.Peers[random.IntN(len(w.Peers))].Host))
	case 4:
		w.After(lasts, w.Mute(p.Host))
	case 5:
		w.Join(simring.PeerConfig{NAT: random.IntN(3) == 0})
	case 6:
		side := random.Uint64()
		twin, heal := traitor.Twin(func(h *sim.Host) bool { return side>>(h.Index()%64)&1 == 1 })
		w.After(lasts, func() { twin.Kill(); heal() })
	case 7:
		if traitor.Up() && !traitor.Frozen() {
			traitor.Wipe()
			w.After(lasts, traitor.Restart)
		}
	case 8:
		for _, p := range w.Peers {
			if p.Up() && !p.Frozen() {
				p.PowerOff()
				w.After(time.Duration(random.IntN(2000))*time.Millisecond, p.Restart)
			}
		}
	}
}
