package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/simring"
)

// stutter has peers run for only a third of the time, and has the app write meanwhile.
func (w *world) stutter(d time.Duration, peers ...*simring.Peer) {
	for end := w.Elapsed() + d; w.Elapsed() < end; {
		w.app.Go(putOf("k", "v"))
		for _, p := range peers {
			p.Freeze()
		}
		w.Run(46 * time.Millisecond)
		for _, p := range peers {
			p.Thaw()
		}
		w.Run(23 * time.Millisecond)
	}
}

func TestACoordinatorOnABusyMachineIsRelievedAndLeftToRest(t *testing.T) {
	t.Parallel()
	w := oneArc(t, simring.Servers(4), 0)
	busy := w.coordinator("k")
	w.stutter(10*time.Second, busy)
	require.NotEqual(t, busy.ID(), w.coordinator("k").ID())
	term := w.arc("k").Term
	w.stutter(3*time.Minute, busy)
	require.Equal(t, term, w.arc("k").Term)

	w.Run(10 * time.Minute)
	require.Equal(t, busy.ID(), w.coordinator("k").ID())
}

func TestTheRoleStaysWhenEveryMachineIsBusy(t *testing.T) {
	t.Parallel()
	w := oneArc(t, simring.Servers(4), 0)
	term := w.arc("k").Term
	w.stutter(time.Minute, w.Peers...)
	require.Equal(t, term, w.arc("k").Term)
}
