package simring_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// newWideTrial has the default settings, and an arc that takes each newcomer over ten minutes to copy.
func newWideTrial(t *testing.T) trial {
	t.Parallel()
	return newSeededWideTrial(t, 1, 0)
}

func newSeededWideTrial(t *testing.T, seed uint64, phones int) trial {
	peers := slices.Repeat([]simring.PeerConfig{{Link: trialLink}}, 44)
	for i := range phones {
		peers[len(peers)-1-i].NAT = true
	}
	w := trial{newHonestRing(t, simring.Config{
		World: sim.Config{Seed: seed}, Peers: peers, Settings: wire.DefaultSettings, Arcs: 1, DeclaredBytes: 1e9,
	})}
	require.NoError(t, w.app.Put("k", "saved"))
	w.Run(time.Minute)
	require.Len(t, w.Standbys(0), 13, "set-up")
	return w
}

// loseThirteen takes six voters, and leaves as many standbys.
func (w trial) loseThirteen() []*simring.Peer {
	lost := slices.Concat(w.Standbys(0)[:7], w.Voters(0)[13:])
	for _, p := range lost {
		p.PowerOff()
	}
	return lost
}

func TestStandbysFillEverySeatInAMinuteAfterThirteenHoldersAreLost(t *testing.T) {
	w := newWideTrial(t)
	w.loseThirteen()
	w.Run(time.Minute)
	_, current := w.census(0)
	require.Equal(t, 19, current)
	require.LessOrEqual(t, w.Arc(0).Epoch, uint64(2))
}

func TestAnArcServesAsSoonAsItsLostVotersAreBack(t *testing.T) {
	for name, newcomersDie := range map[string]bool{"the newcomers are still copying": false, "the newcomers are lost too": true} {
		t.Run(name, func(t *testing.T) {
			w := newWideTrial(t)
			lost := w.storm(4)
			w.Run(80 * time.Second)
			require.NotEmpty(t, w.newcomers(), "set-up")
			for _, p := range w.newcomers() {
				if newcomersDie {
					p.PowerOff()
				}
			}
			w.secondStorm()
			require.Error(t, w.app.Put("k", "out"), "set-up")
			for _, p := range lost {
				p.Restart()
			}
			require.NoError(t, w.serves("k", 20*time.Second))
		})
	}
}
