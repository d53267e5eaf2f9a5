package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/ring"
)

// The holder's path lacks the anchor, and a cohort of no later an epoch commits for it, just as if it had been lured.
func TestAHolderKeepsItsHistoryWhenACheckpointNamesOneOfFewerEpochs(t *testing.T) {
	t.Parallel()
	var epoch uint64
	a := newAbsence(t, 1, 5, true, func(w *world) *simring.Peer {
		holder, restless := firstStandby(w), lastVoter(w)
		for range 4 {
			restless.Leave()
			w.Run(20 * time.Minute)
			restless = w.Join(simring.PeerConfig{})
			w.Run(40 * time.Minute)
		}
		w.put("k", "saved")
		w.Run(3 * time.Second)
		epoch = holder.Holding(0).Epoch
		restless.Kill()
		return holder
	})
	a.Join(simring.PeerConfig{})
	a.Run(40 * time.Minute)
	require.Positive(t, a.Arc(0).Epoch, "set-up: the restored homes have changed cohort")
	require.LessOrEqual(t, a.Arc(0).Epoch, epoch, "set-up: they have not passed the holder")
	a.checkpoint()

	height := a.comeBack()
	a.Run(time.Hour)
	require.EqualValues(t, 1, a.absent.Node.Status().Checkpoint)
	held := a.absent.Holding(0)
	require.NotNil(t, held)
	require.Equal(t, []uint64{epoch, height}, []uint64{held.Epoch, held.Height})
	require.True(t, warns(a.absent, "has two histories"), "%+v", a.absent.Node.Status())
	require.Error(t, a.absent.Node.Rejoin(ring.Arc{}, false))
}
