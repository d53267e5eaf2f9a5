package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestARecoveredArcFillsItsSeatsWithinAMinuteThoughCopiesAreSlow(t *testing.T) {
	t.Parallel()
	if openbug.Fails(t, "R1320", "should have 7 item(s)") {
		return
	}
	link := sim.Link{RTT: 80 * time.Millisecond, UpBytesPerSecond: 5e6 / 8, DownBytesPerSecond: 5e6 / 8}
	w := newWorld(t, simring.Config{
		World: sim.Config{Seed: 1}, Peers: slices.Repeat([]simring.PeerConfig{{Link: link}}, 11), Arcs: 1,
		Settings: wire.Settings{Voters: 7, Standbys: 1, ArcPeers: 1000}, DeclaredBytes: 60e6,
	})
	w.put("k", "saved")
	killAll(w.voters("k")[4:])
	s := w.newSteward("k")
	s.publish(s.plan().Revived)
	w.Run(time.Minute)
	w.expect("k", "saved")
	require.Len(t, w.Arc(0).Voters, 7)
}
