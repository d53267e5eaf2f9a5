package simring_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/ring"
)

// Newcomers join an arc of 100 MB in one instant, and nothing else happens. The test asks only what the brief
// promises: it does not ask that they get seats.
func TestSlowCopiesDoNotChangeACohortLate(t *testing.T) {
	t.Parallel()
	for name, downlinks := range map[string][]float64{
		"control, a copy of 8 s":              {100},
		"a copy of 80 s":                      {10},
		"a copy of 50 s waits for a slow one": {16, 5},
		"copies of 8, 50, 133 and 320 s":      {100, 16, 6, 2.5},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newHonestRing(t, simring.Config{Peers: simring.Servers(30), Settings: unsplit, DeclaredBytes: 100e6})
			require.NoError(t, w.app.Put("k", "saved"))
			for _, mbit := range downlinks {
				w.admitNear(ring.Arc{}, simring.PeerConfig{Link: homeLink(mbit)}).Restart()
			}
			w.requireSettled(0, 10*time.Minute)
		})
	}
}
