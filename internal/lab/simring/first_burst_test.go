package simring_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// BT1. One uplink carries 46 of these writes a second to 18 voters, and each has 5 s.
func TestANewClientsBurstDoesNotJamAnIdleArc(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 3; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			peers := loadHomePeers(26)
			for i := range peers {
				peers[i].Link = loadHomeLink(10)
			}
			l := newLoadRig(t, simring.Config{
				World: sim.Config{Seed: seed}, Peers: peers, Arcs: 1, Settings: wire.Settings{Voters: 19, Standbys: 7, ArcPeers: 1000},
			}, 1, 1)
			var burst loadCalls
			for range 300 {
				burst = append(burst, l.apps[0].Go(l.puts(0, 1300).txn()))
			}
			l.Run(5 * time.Second)
			require.Greater(t, burst.answered(), 2*46, "%v were saved", burst)
		})
	}
}
