package simring_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/ring"
)

// Ten of 30 peers go for good, one every 10 s, and then 22 join. There is no data to copy.
func TestNoSplitComesAnHourAfterChurnStops(t *testing.T) {
	t.Parallel()
	w := newHonestRing(t, simring.Config{Peers: simring.Servers(30)})
	w.Run(time.Minute)
	for _, p := range w.Peers[:10] {
		p.Kill()
		w.Run(10 * time.Second)
	}
	w.Run(2 * time.Minute)
	for range 22 {
		w.Join(simring.PeerConfig{})
	}
	w.requireSettled(0, 70*time.Minute)
}

// A peer has room for one arc, and is among the nearest to a second. Its owner raises its capacity, once.
func TestNoOfferGrowsMinutesAfterChurnStops(t *testing.T) {
	t.Parallel()
	w := newHonestRing(t, simring.Config{Peers: simring.Servers(60), DeclaredBytes: 40e6})
	centre := ring.ArcAt(0, 2).Centre()
	p := w.admit(simring.PeerConfig{Capacity: 15e6}, func(at ring.Position) bool {
		return centre.Distance(at) > 1<<61 && centre.Distance(at) < 1<<61+1<<57
	})
	p.Restart()
	w.Run(4 * time.Minute)
	require.Nil(t, p.Holding(0))
	p.SetCapacity(1e9)
	w.requireSettled(0, 10*time.Minute)
}
