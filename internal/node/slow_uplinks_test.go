package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Every voter has the same slow uplink, so no change of coordinator could help.
func TestACoordinatorAsSlowAsTheOthersStays(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		voters, valueBytes int
		uplink             float64
	}{{4, 10_000, 300e3}, {4, 30_000, 300e3}, {4, 60_000, 300e3}, {7, 30_000, 300e3}, {19, 10_000, 300e3}, {19, 30_000, 625e3}, {19, 15_000, 625e3}, {19, 50_000, 375e3}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			writeOnSlowUplinks(t, c.voters, c.valueBytes, c.uplink)
		})
	}
}

func TestACoordinatorOnOneMegabitStays(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ voters, valueBytes int }{{4, 30_000}, {7, 30_000}, {19, 30_000}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			if c.voters == 19 && openbug.Fails(t, "R233", "outcome_unknown") {
				return
			}
			writeOnSlowUplinks(t, c.voters, c.valueBytes, 125e3)
		})
	}
}

// writeOnSlowUplinks requires writes, one after another, to be saved in one term. The uplink is in bytes a second.
func writeOnSlowUplinks(t *testing.T, voters, valueBytes int, uplink float64) {
	peers := simring.Servers(voters + 2)
	for i := range peers {
		peers[i].Link = sim.Link{RTT: 40 * time.Millisecond, UpBytesPerSecond: uplink}
	}
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: peers, Arcs: 1, Settings: wire.Settings{Voters: uint8(voters), ArcPeers: 64}})
	w.put("k", "before")
	term := w.arc("k").Term
	for i := range 100 {
		w.put(fmt.Sprint("key", i), strings.Repeat("x", valueBytes))
	}
	require.Equal(t, term, w.arc("k").Term)
}
