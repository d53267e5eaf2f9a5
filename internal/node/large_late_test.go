package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
)

// Coordinators drop large writes that are past their deadlines, but this client needs to hear that its own are.
func TestAClientWithASlowClockCanBeginWithALargeWrite(t *testing.T) {
	t.Parallel()
	for _, slow := range []time.Duration{40 * time.Second, 10 * time.Minute} {
		w := atHome(t, 1, 50)
		app := w.Connect(w.app.File, sim.HostConfig{ClockOffset: -slow})
		app.Timeout = 20 * time.Second
		_, err := app.Go(w.largeTxn(512 << 10)).Wait()
		require.NoError(t, err, slow)
	}
}
