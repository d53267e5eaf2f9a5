package simring_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
)

// outage keeps writing to an arc that lacks one voter, and has four copiers, until it serves.
func (w trial) outage() time.Duration {
	began := w.Elapsed()
	w.secondStorm()
	for w.app.Put("k", "after") != nil && w.Elapsed()-began < 3*time.Minute {
		w.Run(time.Second)
	}
	w.t.Log("out for", (w.Elapsed() - began).Round(time.Second))
	return w.Elapsed() - began
}

func TestAnArcThatIsOutFirstEndsAsFewCopiesAsItNeeds(t *testing.T) {
	w := newTrial(t)
	w.storm(4)
	w.Run(50 * time.Second)
	require.Less(t, w.outage(), 50*time.Second)
}

func TestWritesThatWaitForACopyDoNotSlowIt(t *testing.T) {
	w := newTrialOn(t, sim.Link{RTT: 80 * time.Millisecond, DownBytesPerSecond: 1e6 / 8}, 0)
	w.storm(4)
	w.Run(50 * time.Second)
	require.NoError(t, w.app.Put("k", "last"), "set-up: the holders are not idle")
	w.secondStorm()
	require.Error(t, w.app.Put("k", "waits"))
	first := w.newcomers()[0]
	first.SetLink(sim.Link{RTT: 80 * time.Millisecond})
	first.Restart() // or the test would time the pieces that still wait in connections for the slow line
	began := w.Elapsed()
	require.True(t, w.Await(time.Minute, func() bool { return first.Holding(0) != nil && !first.Holding(0).Copying }))
	require.Less(t, w.Elapsed()-began, 6*time.Second, "twelve holders that trickle send 1.5 MiB a second, and three that are dead send nothing")
}
