package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
)

// One honest peer of 40 has a slow clock, and coordinates one of two arcs.
func TestOneSlowClockDoesNotStopReadsAcrossArcs(t *testing.T) {
	t.Parallel()
	for _, lag := range []time.Duration{50 * time.Second, 70 * time.Second, 4 * time.Minute} {
		t.Run(lag.String(), func(t *testing.T) {
			r := settledRing(t, sim.Config{Seed: 1}, simring.Servers(40), 2)
			app := r.NewApp("shop")
			a, b := keyInHalf(app, 0, "account"), keyInHalf(app, 1, "account")
			_, err := app.Do(addOp(a, 100), addOp(b, 100))
			require.NoError(t, err)
			slow := r.Coordinator(0)
			require.NotEqual(t, slow, r.Coordinator(1<<63))
			slow.StepClock(-lag)
			r.Run(lag + time.Minute)

			const tries = 20
			var failed int
			var paying time.Duration
			var last error
			for range tries {
				if _, err := app.Do(getOp(a), getOp(b)); err != nil {
					failed, last = failed+1, err
				}
				r.Run(5 * time.Second)
				began := r.Elapsed()
				_, _ = app.Do(addOp(a, -1), addOp(b, 1))
				paying += r.Elapsed() - began
				r.Run(5 * time.Second)
			}
			t.Logf("%d of %d reads of both accounts failed (%v); a transfer took %v; the same coordinator: %v",
				failed, tries, last, paying/tries, r.Coordinator(0) == slow)
			require.LessOrEqual(t, failed, 1, "a failover may cost one")
		})
	}
}
