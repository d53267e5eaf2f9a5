package courier_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/courier/couriertest"
	"github.com/lanternfield/ringcohort/internal/spent"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestABrokenLinkIsActedOnAtOnce(t *testing.T) {
	w := warmWorld(t)
	c := w.At(low)
	c.Lead().Dead = true
	c.Term++
	write, read := w.submit(low), w.read(low)
	w.Run(time.Second)
	require.Equal(t, 4*roundTrip, write.took)
	require.Equal(t, 3*roundTrip, read.took)

	w.Sent = nil
	w.submit(low)
	w.Run(time.Second)
	require.Len(t, w.Sent, 1)
	require.Equal(t, c.Lead().ID, w.Sent[0].To.ID)
}

func TestSilenceWidensTheCircleByStages(t *testing.T) {
	w := warmWorld(t)
	c := w.At(low)
	c.Lead().Silent = true
	o := w.submit(low)
	w.Run(1400 * time.Millisecond)
	var stages []int
	last := time.Duration(-1)
	for _, sent := range w.Sent {
		if _, ok := sent.Message.(*wire.Submit); ok {
			if sent.At != last {
				stages, last = append(stages, 0), sent.At
			}
			stages[len(stages)-1]++
		}
	}
	require.Equal(t, []int{1, 3, couriertest.Voters}, stages)
	c.Term++
	w.Run(2 * time.Second)
	require.Equal(t, c.Lead().ID, o.Coordinator)
}

func TestALyingTermCostsOnlyTime(t *testing.T) {
	w := warmWorld(t)
	c := w.At(low)
	lie := c.Located(low)
	lie.Term = couriertest.Voters*1e9 + 1
	for i := range lie.Hints {
		lie.Hints[i].Addr = "nowhere:1"
	}
	liar := c.Peers[1]
	liar.Script = func(wire.Message) bool {
		liar.Say(lie)
		return true
	}
	liar.Say(lie)
	w.Run(time.Second)
	unasked := w.read(low)
	w.Run(time.Second)
	require.Equal(t, 2*roundTrip, unasked.took, "a lie that nobody asked for is ignored")

	c.Lead().Dead = true
	c.Term = 2
	first := w.read(low)
	w.Run(2 * time.Second)
	second := w.read(low)
	w.Run(time.Second)
	require.Equal(t, 1, first.calls)
	require.Equal(t, 2*roundTrip, second.took)
}

func TestVotersThatNameEachOtherCauseNoStorm(t *testing.T) {
	w := warmWorld(t)
	c := w.At(low)
	term := uint64(0)
	for _, p := range c.Peers {
		p.Script = func(wire.Message) bool {
			term++
			redirect := c.Located(low)
			redirect.Term = term
			p.Say(redirect)
			return true
		}
	}
	w.read(low)
	w.Run(5 * time.Second)
	require.LessOrEqual(t, len(couriertest.Only[*wire.Read](w.Host)), 9*couriertest.Voters)
}

func TestErrandsFollowASplitWithoutWaiting(t *testing.T) {
	w := warmWorld(t)
	c := w.At(low)
	halves := c.Arc.Halves()
	c.HandOver(c.Peers, halves[:]...)
	a, b := w.submit(halves[0].Start), w.submit(halves[1].Start)
	w.Run(time.Second)
	require.Equal(t, halves[0], a.Cohort.Arc.Arc)
	require.Equal(t, halves[1], b.Cohort.Arc.Arc)
	require.Equal(t, 5*roundTrip, b.took)
}

func TestAGrowingQueueDrawsFewRetries(t *testing.T) {
	w := warmWorld(t)
	lead, delay := w.At(low).Lead(), time.Duration(0)
	lead.Script = func(m wire.Message) bool {
		delay = min(delay+10*time.Millisecond, 2*time.Second)
		w.After(delay, func() { lead.Serve(m) })
		return true
	}
	const n = 400
	for range n {
		w.submit(low)
		w.Run(10 * time.Millisecond)
	}
	w.Run(10 * time.Second)
	copies := 0
	for _, m := range couriertest.Only[*wire.Submit](w.Host) {
		copies += len(m.Entries)
	}
	t.Logf("%d copies of %d entries", copies, n)
	require.Less(t, copies, n*11/10)
	require.True(t, w.Idle())
}

func TestACensoredErrandIsRetriedWhileOthersSucceed(t *testing.T) {
	w := warmWorld(t)
	lead, entry := w.At(low).Lead(), w.entry()
	lead.Script = func(m wire.Message) bool {
		return m.(*wire.Submit).Entries[0].Signed.Txns[0].ID == entry.Signed.Txns[0].ID
	}
	o := w.send(low, entry)
	for range 80 {
		w.Run(10 * time.Millisecond)
		w.submit(low)
	}
	require.Equal(t, 1, o.calls)
}

func TestProgressSaysWhichArcAndHowManyAnswered(t *testing.T) {
	w := warmWorld(t)
	c := w.At(low)
	for i, p := range c.Peers {
		p.Dead = i < 3
		refuse(p, wire.ReasonNoQuorum, nil)
	}
	o := w.submit(low)
	w.Run(3 * time.Second)
	progress := o.Progress()
	require.True(t, progress.Leg.Left)
	require.Equal(t, c.Arc.Arc, progress.Leg.Arc)
	progress.Tries, progress.Leg = 0, spent.Leg{}
	require.Equal(t, courier.Progress{Sent: true, Located: true, Arc: c.Arc.Arc, Answered: 4, Voters: 7, Need: 5, Out: true}, progress)
	require.Zero(t, o.calls)
}

func TestPatienceThatOutlastsTheCallerStillLeavesADeadCoordinator(t *testing.T) {
	w := warmWorld(t)
	c := w.At(low)
	silence := func(silent bool) {
		for _, p := range c.Peers {
			p.Silent = silent
		}
	}
	for range 12 { // each outage lengthens the courier's patience
		silence(true)
		w.read(low)
		w.Run(4 * time.Second)
		silence(false)
		w.Run(15 * time.Second)
	}
	c.Lead().Silent = true
	c.Term++
	first := w.read(low)
	w.Run(5 * time.Second)
	require.Zero(t, first.Progress().Tries)
	first.Cancel()
	second := w.read(low)
	w.Run(5 * time.Second)
	require.Equal(t, 1, second.calls)
}

func TestAWriteThatIsDroppedAfterASlowSpellIsSentAgainInTime(t *testing.T) {
	const timeout = 5 * time.Second
	w := warmWorld(t)
	dropFor := func(d time.Duration) *outcome {
		entry := w.entry()
		write := &entry.Signed.Txns[0]
		write.Born, write.Deadline = wire.TimeOf(w.Now()), wire.TimeOf(w.Now()).Add(timeout)
		entry.Signed.Bodies[0] = write.Hash()
		for _, p := range w.At(low).Peers {
			p.Silent = true
			w.After(d, func() { p.Silent = false })
		}
		o := w.send(low, entry)
		w.Run(20 * time.Second)
		require.Equal(t, 1, o.calls)
		return o
	}
	for range 12 {
		dropFor(4 * time.Second)
	}
	require.Less(t, dropFor(100*time.Millisecond).took, timeout/2)
}
