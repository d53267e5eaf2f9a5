package courier_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/courier/couriertest"
	"github.com/lanternfield/ringcohort/internal/ring"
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

// eightArcs gives each arc a cohort of its own, and has the courier find them all.
func eightArcs(t *testing.T) (w *world, places []ring.Position) {
	w = warmWorld(t)
	for i := range 8 {
		places = append(places, ring.Position(i)<<61)
	}
	for range 2 {
		for _, c := range slices.Compact([]*couriertest.Cohort{w.At(places[0]), w.At(places[2]), w.At(places[4]), w.At(places[6])}) {
			halves := c.Arc.Halves()
			c.HandOver(c.Peers, halves[:]...)
		}
	}
	for _, at := range places {
		found := w.read(at)
		w.Run(time.Second)
		require.Equal(t, uint8(3), found.Cohort.Arc.Depth)
	}
	w.Sent = nil
	return w, places
}

func TestASmallClientInAWideCutSendsLittleMoreThanItsRequests(t *testing.T) {
	w, places := eightArcs(t)
	w.silence(w.At(high), true)
	const requests = 300
	var served []*outcome
	for i := range requests {
		read := w.read(places[i%len(places)])
		if w.After(5*time.Second, read.Cancel); places[i%len(places)] < high-1 {
			served = append(served, read)
		}
		w.Run(100 * time.Millisecond)
	}
	require.Less(t, len(w.Sent), 2*requests)
	w.Run(time.Second)
	for _, read := range served {
		require.Equal(t, 1, read.calls)
	}
}

func TestAThriftyCourierStillGetsPastADeadCoordinator(t *testing.T) {
	w, places := eightArcs(t)
	w.silence(w.At(high), true)
	for i := range 50 {
		w.After(5*time.Second, w.read(places[4+i%4]).Cancel)
		w.Run(100 * time.Millisecond)
	}
	c := w.At(low)
	dead := c.Lead()
	dead.Silent = true
	c.Term++
	write := w.submit(low)
	w.Run(roundTrip)
	w.courier.LinkDown(couriertest.Hints(dead)[0].ID)
	w.Run(time.Second)
	require.Equal(t, 1, write.calls)
}

func TestAClientRetriesOneVoterAtATimeOnceTwoPeersTellOfAnUpheaval(t *testing.T) {
	sendings := func(tellers int, after time.Duration) int {
		w := warmWorld(t)
		c := w.At(low)
		for _, p := range c.Peers[1 : 1+tellers] {
			p.Say(&wire.Upheaval{})
			p.Say(&wire.Upheaval{})
		}
		w.Run(after)
		c.Lead().Silent, w.Sent = true, nil
		w.submit(low)
		w.Run(1400 * time.Millisecond)
		return len(couriertest.Only[*wire.Submit](w.Host))
	}
	usual := sendings(0, time.Second)
	require.Greater(t, usual, couriertest.Voters)
	require.Equal(t, usual, sendings(1, time.Second), "one may be lying")
	require.Less(t, sendings(2, time.Second), couriertest.Voters)
	require.Equal(t, usual, sendings(2, 11*time.Second))
}

// The first few after the coordinator may be behind the same cut.
func TestAThriftyClientsRetriesGoRoundAllTheVoters(t *testing.T) {
	w := warmWorld(t)
	c := w.At(low)
	w.silence(c, true)
	for range couriertest.Voters {
		c.Peers[0].Say(&wire.Upheaval{})
		c.Peers[1].Say(&wire.Upheaval{})
		w.Run(time.Second)
		w.After(2*time.Second, w.read(low).Cancel)
		w.Run(3 * time.Second)
	}
	asked := map[wire.Key]bool{}
	for _, sent := range w.Sent {
		if _, isRead := sent.Message.(*wire.Read); isRead {
			asked[sent.To.ID] = true
		}
	}
	require.Len(t, asked, couriertest.Voters)
}
