package commit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/wire"
)

func (w *world) awaitCall(d *Driver, call Call, op wire.Op) (outcome Outcome) {
	d.RunSince(call, wire.ID{9}, nil, []wire.Op{op}, timeout, func(o Outcome) { outcome = o })
	w.pass(timeout)
	return outcome
}

// It is sent every minute, from before it is first valid until long after the arc has forgotten it.
func TestADatedIDAppliesOnceWheneverItIsSent(t *testing.T) {
	w, d, x, _ := bank(t)
	date := wire.TimeOf(w.Now().Add(time.Hour))
	for minute := -60; minute < 180; minute++ {
		call := CallNow(w)
		call.Date = NewIDDate(date)
		outcome := w.awaitCall(d, call, add(x, 1))
		served := minute >= -20 && minute <= 65
		require.Equal(t, served, outcome.Code == Committed, "minute %d", minute)
		require.Equal(t, !served, outcome.IDExpired, "minute %d", minute)
		(&history{world: w}).busy(time.Minute-timeout, time.Minute-timeout)
	}
	require.EqualValues(t, 1001, w.balance(x))
}

func TestANewIDIsDatedByTheRingUnlessItsCallerHasBeenToldIt(t *testing.T) {
	for _, told := range []bool{false, true} {
		w, _, x, _ := bank(t)
		d := w.newDriver()
		misset(d, -year)
		call := CallNow(d.host)
		call.NewID, call.Date = true, NewIDDate(call.wall)
		want, date := Committed, wire.TimeOf(w.Now())
		if told {
			want, date = Unknown, call.Date.Fix()
		}
		require.Equal(t, want, w.awaitCall(d, call, add(x, 1)).Code)
		require.InDelta(t, int64(date), int64(call.Date.Fix()), 1000)
	}
}
