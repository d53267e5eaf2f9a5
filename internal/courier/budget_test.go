package courier_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/courier/couriertest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func (w *world) silence(c *couriertest.Cohort, silent bool) {
	for _, p := range c.Peers {
		p.Silent = silent
	}
}

func TestRequestsToADeadArcCostLittleMoreThanToALiveOne(t *testing.T) {
	w := warmWorld(t)
	w.silence(w.At(low), true)
	const requests = 1000
	for range requests {
		w.After(5*time.Second, w.read(low).Cancel)
		w.Run(20 * time.Millisecond)
	}
	queries := 0
	for _, read := range couriertest.Only[*wire.Read](w.Host) {
		queries += len(read.Queries)
	}
	require.Less(t, queries, 3*requests)
}

func TestRetriesThatWerePutOffGoAsSoonAsTheArcAnswers(t *testing.T) {
	w := warmWorld(t)
	w.silence(w.At(low), true)
	var waiting []*outcome
	for range 300 {
		waiting = append(waiting, w.read(low))
		w.Run(20 * time.Millisecond)
	}
	w.silence(w.At(low), false)
	w.read(low)
	w.Run(2 * time.Second)
	for _, o := range waiting {
		require.Equal(t, 1, o.calls)
	}
}

func TestOtherProofsDoNotKeepPatienceAboveTheTimeout(t *testing.T) {
	w := warmWorld(t)
	c := w.At(low)
	delay := 3 * time.Second
	for _, p := range c.Peers {
		p.Script = func(m wire.Message) bool {
			if delay > 0 {
				w.After(delay, func() { p.Serve(m) })
			}
			return delay != 0
		}
	}
	for range 8 {
		w.read(low)
		w.Run(4 * time.Second)
	}
	sendsOfALostGet := func() int {
		delay, w.Sent = -1, nil
		lost := w.read(low)
		w.Run(2 * time.Second)
		lost.Cancel()
		return len(couriertest.Only[*wire.Read](w.Host))
	}
	require.Equal(t, 1, sendsOfALostGet())
	delay = 0
	w.read(low)
	w.Run(time.Second)
	require.Greater(t, sendsOfALostGet(), 1)
}
