package simring_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/ring"
)

// Two voters are switched off while their arc splits, and keep their seats because nobody else has room. They
// come back with their disks as they were, and five others die. That leaves 14 voters of 19 in each half.
func TestVotersThatMissedASplitCountInBothHalves(t *testing.T) {
	t.Parallel()
	for name, away := range map[string]time.Duration{"control, for 5 minutes": 5 * time.Minute, "for 15 minutes": 15 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newHonestRing(t, simring.Config{Peers: simring.Servers(19), Arcs: 1})
			halves := ring.Arc{}.Halves()
			for _, half := range halves {
				require.NoError(t, w.app.Put(w.keyIn(half), "saved"))
			}
			asleep, dead := w.Voters(0)[17:], w.Voters(0)[12:17]
			for _, p := range asleep {
				p.PowerOff()
			}
			w.Run(time.Minute)
			for range 4 { // they make the ring large enough to split, and offer no room
				w.Join(simring.PeerConfig{Metered: true})
			}
			require.True(t, w.Await(5*time.Minute, func() bool { return w.Arc(0).Arc != "*" }))
			w.Run(away)
			for _, p := range dead {
				p.Kill()
			}
			for _, p := range asleep {
				p.Restart()
			}
			for _, half := range halves {
				err := w.serves(w.keyIn(half), 20*time.Minute)
				up, current := w.census(half.Start)
				t.Logf("arc %v: %d of 19 voters are running, and %d may vote", half, up, current)
				require.NoError(t, err, "20 minutes after the voters came back")
			}
		})
	}
}
