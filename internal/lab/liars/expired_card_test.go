package liars_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
)

// A coordinator and a device lie about the time, which setting their clocks back stands for.
// The other 18 voters' clocks are right, and by those the card expired 4 minutes ago.
func TestAnExpiredCardCannotWriteThroughALyingCoordinator(t *testing.T) {
	t.Parallel()
	const late = 4*time.Minute + 30*time.Second
	for name, lie := range map[string]time.Duration{"control with an honest coordinator": 0, "a lying coordinator": late} {
		t.Run(name, func(t *testing.T) {
			r, err := simring.New(simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(24), Settings: nineteenVoters})
			require.NoError(t, err)
			owner := r.NewApp("shop")
			r.Run(3 * time.Second)
			require.NoError(t, owner.Put("key", "the owner's"))
			file, err := owner.File.Device(r.Genesis.Scheme, nil, false, r.Now().Add(time.Minute))
			require.NoError(t, err)
			r.Coordinator(0).StepClock(-lie)
			r.Run(5 * time.Minute)

			err = r.Connect(&file, sim.HostConfig{ClockOffset: -late}).Put("key", "the expired device's")
			t.Log("the device's put gave ", err)
			got, err := owner.Get("key")
			require.NoError(t, err)
			require.Equal(t, "the owner's", string(got.Value))
		})
	}
}
