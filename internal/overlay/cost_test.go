package overlay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestFoundersSpreadTheirHandshakesAndThenFallQuiet(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{Seed: 9 + *seedOffset*1000, Link: homeLink}, 200)
	for range 15 {
		require.Less(t, w.upkeep(time.Second).dials, 20.0)
	}
	require.NoError(t, w.disagreement())
	w.Run(20 * time.Second)
	require.Less(t, w.upkeep(90*time.Second).messages, 3.5)
}

// The guards of those that vanish may vanish too, and here nobody reports anything.
func TestAWideLossIsSeenFirstHandInHalfAMinute(t *testing.T) {
	t.Parallel()
	w := found(t, 90)
	p := w.any(true)
	w.Filter(func(_, to *sim.Host, m wire.Message) bool {
		_, ping := m.(*wire.Ping)
		return ping || to != p.Host
	})
	lost := slices.Concat(nearest(w.peers, p.position, 5), w.draw(0.3))
	lost = slices.DeleteFunc(lost, func(other *peer) bool { return other == p })
	for _, other := range lost {
		other.PowerOff()
	}
	w.within(45*time.Second, func() error {
		for _, other := range lost {
			if err := seenDown(other, p)(); err != nil {
				return err
			}
		}
		return nil
	})
}

// A jury for each neighbour that only dials out took over three times the packets. Guides now speak for them all, and one in ten lies.
func TestACutAndItsHealingCostFewPacketsEvenAmongLiars(t *testing.T) {
	t.Parallel()
	w := found(t, 200)
	liars := w.draw(0.1)
	lie(liars, 1)
	w.Run(30 * time.Second)
	packets := func() (sent float64) {
		for _, p := range w.peers {
			sent += float64(p.Traffic().PacketsOut) / float64(len(w.peers))
		}
		return sent
	}
	heal := w.partition(w.draw(0.3)...)
	w.Run(time.Minute)
	heal()
	before := packets()
	w.Run(5 * time.Second)
	t.Logf("%.0f packets a second", (packets()-before)/5)
	require.Less(t, (packets()-before)/5, 40.0)
	w.agreeWithin(25 * time.Second)
}

func TestACutIsAnUpheavalUntilSoonAfterItHealsAndAStormIsNone(t *testing.T) {
	t.Parallel()
	w := found(t, 120)
	shaken := func() (count int) {
		for _, p := range w.peers {
			if p.Up() && p.Upheaval() {
				count++
			}
		}
		return count
	}
	heal := w.partition(w.draw(0.3)...)
	w.Run(time.Minute)
	heal()
	w.Run(10 * time.Second)
	require.Equal(t, len(w.peers), shaken())
	w.Run(55 * time.Second)
	require.Zero(t, shaken())
	for _, p := range w.draw(0.05) {
		p.PowerOff()
	}
	w.Run(time.Minute)
	require.Zero(t, shaken())
}
