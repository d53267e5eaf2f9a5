package simring_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/simring"
)

// A ring of 22 with default settings has had visitors, which each joined and were then switched off for good.
// Afterwards its voters are replaced one by one: a peer joins on the far side of the ring, and two minutes later a voter dies.
func TestDeadStrangersDoNotHideLiveOnes(t *testing.T) {
	t.Parallel()
	for name, visitors := range map[string]int{"control, 60 visitors": 60, "160 visitors": 160} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newHonestRing(t, simring.Config{Peers: simring.Servers(22)})
			founders, key := slices.Clone(w.Peers), w.keyIn(w.Genesis.Founding.Cohorts[0].Arc.Arc)
			require.NoError(t, w.app.Put(key, "saved"))
			for range visitors {
				p := w.Join(simring.PeerConfig{})
				w.Run(10 * time.Second)
				p.Kill()
				w.Run(20 * time.Second)
			}
			w.Run(5 * time.Minute)
			for i := range 10 {
				voters := slices.DeleteFunc(w.Voters(0), func(p *simring.Peer) bool { return !p.Up() || !slices.Contains(founders, p) })
				w.admitFar(w.Genesis.Founding.Cohorts[0].Arc.Arc).Restart()
				w.Run(2 * time.Minute)
				voters[len(voters)-1].Kill()
				w.Run(4 * time.Minute)
				up, _ := w.census(0)
				idle := slices.DeleteFunc(slices.Clone(w.Peers), func(p *simring.Peer) bool { return !p.Up() || p.Holding(0) != nil })
				t.Logf("after %d replacements: %d voters are running, there are %d standbys, and %d willing peers have no place",
					i+1, up, len(w.Standbys(0)), len(idle))
			}
			require.NoError(t, w.serves(key, 5*time.Minute))
			up, _ := w.census(0)
			require.Equal(t, 19, up)
		})
	}
}
