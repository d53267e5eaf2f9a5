package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Its sources have dealt with it about an earlier parcel, and so take it to have this one too.
func TestAVoterThatMissedAParcelGetsItsBlockSoon(t *testing.T) {
	t.Parallel()
	link := sim.Link{RTT: 30 * time.Millisecond, UpBytesPerSecond: 50e6 / 8}
	w := newWorld(t, simring.Config{
		World: sim.Config{Seed: 1, Link: link}, Peers: simring.Servers(7), Arcs: 1, Settings: wire.Settings{Voters: 7, ArcPeers: 64},
	})
	w.Run(5 * time.Second)
	w.put("k", "before")
	saveLarge := func(bytes int) {
		_, err := w.app.Go(w.largeTxn(bytes)).Wait()
		require.NoError(t, err)
	}
	saveLarge(512 << 10)
	w.Run(time.Second)

	voter, missed := w.helpers()[0], 0
	w.pass = func(_, to *sim.Host, m wire.Message) bool {
		if _, offers := m.(*wire.ParcelOffer); offers && to == voter.Host {
			missed++
			return false
		}
		return true
	}
	saveLarge(1 << 20)
	require.NotZero(t, missed, "the write was not spread")

	saved, began := w.arc("k").Height, w.Elapsed()
	for i := 0; w.Elapsed()-began < time.Minute; i++ {
		if arc, _ := w.arcOf(voter, "k"); arc.Current && arc.Height >= saved {
			break
		}
		w.put("k", fmt.Sprint(i))
		w.Run(200 * time.Millisecond)
	}
	require.Less(t, w.Elapsed()-began, 3*time.Second)
}
