package commit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Two arcs come out of a leap one after the other, and the second begins its era at an earlier time: its
// coordinator lies, or the first came back in two steps. A liar keeps a transfer that is sent in between.
func TestAnotherArcsEraDoesNotSaveAnAttemptFromALeap(t *testing.T) {
	for name, c := range map[string]struct {
		firstSteps []time.Duration
		lag        time.Duration
		// settles has the second arc's leap last, so that the transfer can be dated by it.
		settles bool
	}{
		"a slow coordinator": {firstSteps: []time.Duration{0}, lag: 4 * time.Minute},
		"two steps":          {firstSteps: []time.Duration{year / 2, 0}},
		"a settled leap":     {firstSteps: []time.Duration{0}, settles: true},
	} {
		t.Run(name, func(t *testing.T) {
			w, _, x, y := bank(t)
			h, first, second := &history{world: w, ops: transfer(x, y, 30)}, w.arcs[0], w.arcs[1]
			setClocks := func(a *worldArc, wrong time.Duration) {
				a.wrong = wrong
				w.tick(a)
				a.Commit()
			}
			setClocks(first, year)
			setClocks(second, year)
			for _, wrong := range c.firstSteps {
				setClocks(first, wrong)
			}
			if c.settles {
				h.busy(3*time.Hour, time.Minute)
			}

			m := &machine{laptop: laptop{worldPost: w.newPost(true)}, mute: true, leaked: func(e wire.Entry) { h.kept = append(h.kept, e) }}
			d := newDriver(m, m, w.Trust, w.Signer, &w.Grant)
			require.Equal(t, Unavailable, w.await(d, wire.ID{9}, timeout, h.ops...).Code, "a new client cannot tell the leap from a sleep")
			outcome := w.await(d, wire.ID{9}, timeout, h.ops...)
			setClocks(second, -c.lag)
			second.wrong = 0
			require.Equal(t, Committed, w.await(w.newDriver(), wire.ID{9}, timeout, h.ops...).Code)

			h.busy(3*txn.Memory, time.Minute)
			if len(h.kept) > 0 {
				due := time.Duration(h.kept[0].Signed.Txns[0].Deadline-wire.TimeOf(w.Now()))*time.Millisecond - time.Second + w.now
				w.pass(due - w.now - 4*time.Hour)
				h.busy(4*time.Hour-time.Minute, time.Minute)
				w.pass(due - w.now)
				h.play(h.kept[0])
			}
			require.EqualValues(t, 970, w.balance(x))
			require.Equal(t, map[bool]Code{true: Unknown, false: Unavailable}[c.settles], outcome.Code, outcome.Detail)
		})
	}
}

func TestAWriteAfterAnUndoneLeapIsBornAfresh(t *testing.T) {
	w, d, x, _ := bank(t)
	write := func(id byte) (outcome Outcome) {
		call := CallNow(w)
		call.NewID = true
		d.RunSince(call, wire.ID{id}, nil, []wire.Op{add(x, 1)}, timeout, func(o Outcome) { outcome = o })
		w.pass(timeout)
		require.Equal(t, Committed, outcome.Code, outcome.Detail)
		return outcome
	}
	w.arcs[0].wrong = 48 * time.Hour
	write(8)
	w.arcs[0].wrong = 0
	require.Less(t, write(9).Txn.Born, wire.TimeOf(w.Now()).Add(time.Hour))
}

func TestAnEraThatHasEndedStopsNoWriteWithAnArcThatIsAhead(t *testing.T) {
	w, d, x, y := bank(t)
	write := func(ops ...wire.Op) Outcome {
		call := CallNow(w)
		call.NewID = true
		return w.awaitAs(d, call, host.NewID(w), timeout, ops...)
	}
	for _, wrong := range []time.Duration{time.Hour, 0} {
		w.arcs[0].wrong = wrong
		require.Equal(t, Committed, write(add(x, 1)).Code)
	}
	(&history{world: w}).busy(3*time.Hour, time.Minute)
	w.arcs[1].wrong = 30 * time.Minute
	w.pass(8 * time.Hour)
	for _, name := range []wire.Name{x, y} {
		require.Equal(t, Committed, write(add(name, 1)).Code)
	}
	outcome := write(transfer(x, y, 1)...)
	require.Equal(t, Committed, outcome.Code, outcome.Detail)
}
