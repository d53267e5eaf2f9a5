package spent

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const ms = time.Millisecond

func TestAHistogramAgreesWithASortedList(t *testing.T) {
	wait := rapid.Map(rapid.Int64Range(0, int64(longest)), func(n int64) time.Duration { return time.Duration(n) })
	rapid.Check(t, func(t *rapid.T) {
		earlier, waits := rapid.SliceOf(wait).Draw(t, "earlier"), rapid.SliceOfN(wait, 1, 300).Draw(t, "waits")
		var before, all Histogram
		for _, w := range earlier {
			before.Add(w)
		}
		all.Merge(before)
		var total time.Duration
		for _, w := range waits {
			all.Add(w)
			total += w
		}
		h := all.Since(before)
		require.EqualValues(t, len(waits), h.Count())
		require.Equal(t, total/time.Duration(len(waits)), h.Mean())
		slices.Sort(waits)
		for _, share := range []float64{0.5, 0.99, 1} {
			exact := waits[int(math.Ceil(share*float64(len(waits))))-1]
			require.InDelta(t, exact, h.Quantile(share), float64(max(unit, exact/8)))
		}
	})
}

func TestOverlappingWaitsCountOnceInAPeersTime(t *testing.T) {
	now := time.Hour
	b := NewBook(func() time.Duration { return now })
	first := b.TimeSync(func() {})
	now += 10 * ms
	second := b.TimeSync(func() {})
	now += 20 * ms
	first()
	second()
	now += 70 * ms
	b.Rang(now - 50*ms)
	b.Rang(now - 40*ms)
	now += 100 * ms
	b.Rang(now - stallGrace)

	got := b.Totals()
	assert.Equal(t, []time.Duration{200 * ms, 30 * ms, 25 * ms, 50 * ms}, []time.Duration{got.Span, got.OnDisk, got.Syncs.Mean(), got.Stalled})
}

func TestRecentFiguresForgetAfterTwoTurns(t *testing.T) {
	var now time.Duration
	b, arc := NewBook(func() time.Duration { return now }), ring.Arc{Depth: 1}
	for writes := 1; writes <= 3; writes++ {
		b.Turn()
		b.Of(arc).Committed(writes)
		b.Of(arc).Answered(wire.Ticket{Step: wire.StepVote}, ms, time.Duration(writes)*100*ms)
		now += time.Minute
	}
	recent := b.Recent()
	assert.Equal(t, 2*time.Minute, recent.Span)
	assert.EqualValues(t, 5, recent.Of(arc).Writes)
	assert.Equal(t, 251*ms, recent.Of(arc).Wait.Mean())
	b.Turn()
	b.Turn()
	assert.Empty(t, b.Recent().Arcs)
}

func TestACoordinatorsUplinkIsJudgedByItsTimeInThatRole(t *testing.T) {
	var now time.Duration
	var sent uint64
	b := NewBook(func() time.Duration { return now })
	b.SentBytes = func() uint64 { return sent }
	now, sent = 50*time.Second, 100
	b.Of(ring.Arc{}).Leads(true)
	now, sent = 60*time.Second, 9100
	assert.Equal(t, 0.9, new(b.Recent()).LoadOf(ring.Arc{}, 1000).Sending)
	b.Of(ring.Arc{}).Leads(false)
	now = 100 * time.Second
	assert.Equal(t, 0.9, new(b.Recent()).LoadOf(ring.Arc{}, 1000).Sending)
}

func TestACallsPartsAddUp(t *testing.T) {
	w := Start(1000 * ms)
	assert.Equal(t, Call{Finding: 70 * ms}, w.Stop(1070*ms))
	w.Attempt(1100 * ms)
	w.Heard(Leg{Began: 1100 * ms, Sent: 1100 * ms, Reached: 1100 * ms, Left: true})
	w.Attempt(1300 * ms)
	assert.Equal(t, Call{Finding: 100 * ms, Retrying: 200 * ms, InArc: 50 * ms}, w.Stop(1350*ms))
	w.Heard(Leg{Began: 1600 * ms})
	assert.Equal(t, Call{Finding: 1500 * ms, Retrying: 200 * ms, Waiting: 300 * ms}, w.Stop(3000*ms))
	w.Heard(Leg{Began: 1600 * ms, Sent: 1605 * ms, Reached: 2005 * ms, Left: true, Resends: 1})
	call := w.Stop(2505 * ms)
	assert.Equal(t, Call{Finding: 105 * ms, Retrying: 200 * ms, Waiting: 300 * ms, Reaching: 400 * ms, InArc: 500 * ms, Resends: 1}, call)
	assert.Equal(t, 1505*ms, call.Total())
}

type idleUplink struct{}

func (idleUplink) Wait() time.Duration { return 0 }

// BenchmarkABlock is all that a coordinator counts for a block of four writes, with two syncs, ten timers and fifty messages.
func BenchmarkABlock(b *testing.B) {
	began := time.Now()
	book := NewBook(func() time.Duration { return time.Since(began) })
	for b.Loop() {
		arc := book.Of(ring.Arc{})
		for range 2 {
			book.TimeSync(func() {})()
		}
		for range 10 {
			book.Rang(book.elapsed())
		}
		for range 4 {
			arc.Answered(wire.Ticket{Step: wire.StepVote}, 30*ms, book.elapsed())
		}
		arc.Committed(4)
		arc.Leads(true)
		for range 50 {
			book.Heard(idleUplink{})
		}
	}
}

func TestALiarsLoadIsDroppedIfNoPeerCouldHaveMeasuredIt(t *testing.T) {
	for _, figure := range []float64{math.NaN(), math.Inf(1), -1, 1e300} {
		assert.Zero(t, Plausible(wire.Load{WritesPerS: 1, Sending: figure}))
	}
	assert.Equal(t, wire.Load{WritesPerS: 1}, Plausible(wire.Load{WritesPerS: 1}))
}
