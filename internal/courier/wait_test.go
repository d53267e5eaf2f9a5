package courier_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// hoard has the coordinator save up receipts that say "wait", and answer only with those.
func hoard(w *world, entry wire.Entry, count int) {
	verdict := wire.VerdictWait
	w.Execute = func(ring.Arc, *wire.Entry, *wire.Txn) wire.Result { return wire.Result{Verdict: verdict} }
	c := w.At(low)
	var saved []*wire.Receipt
	for range count {
		saved = append(saved, c.Receipt(&wire.Submit{Entries: []wire.Entry{entry}}))
	}
	verdict = wire.VerdictCommitted
	c.Lead().Script = func(wire.Message) bool {
		c.Lead().Say(saved[0])
		saved = saved[min(1, len(saved)-1):]
		return true
	}
}

func TestAReplayedWaitDoesNotEndAnErrand(t *testing.T) {
	w := warmWorld(t)
	entry := w.entry()
	hoard(w, entry, 1)
	for _, want := range []wire.Verdict{wire.VerdictWait, wire.VerdictCommitted} {
		o := w.send(low, entry)
		w.Run(900 * time.Millisecond)
		require.Equal(t, 1, o.calls)
		require.Equal(t, want, o.Receipt.Results[0].Result.Verdict)
	}
}

func TestSavedUpWaitsDoNotKeepAnEntryFromTheOtherVoters(t *testing.T) {
	w := warmWorld(t)
	entry := w.entry()
	hoard(w, entry, 100)
	for range 20 {
		w.send(low, entry)
		w.Run(100 * time.Millisecond)
	}
	asked := map[wire.Key]bool{}
	for _, sent := range w.Sent {
		asked[sent.To.ID] = true
	}
	require.Len(t, asked, len(w.At(low).Voters))
}

func TestACoordinatorCannotPostponeAVoteThatInsists(t *testing.T) {
	w := warmWorld(t)
	lead, entry := w.At(low).Lead(), w.entry()
	lead.Script = func(wire.Message) bool {
		lead.Say(&wire.AskLast{Requests: []wire.Postponed{{Body: entry.Signed.Txns[0].Hash(), At: low}}})
		return true
	}
	for _, postponed := range []bool{true, false} {
		o := w.track(func(done func(courier.Delivery)) *courier.Errand {
			e := w.courier.Submit(low, entry, done)
			e.Insists = !postponed
			return e
		})
		w.Run(time.Second)
		require.Equal(t, 1, o.calls)
		require.Equal(t, postponed, o.Postponed != nil)
	}
}

// The coordinator has dropped the vote, so a request that is missed costs a whole patience.
func TestAVoteIsPostponedInWhicheverOfItsArcsAsks(t *testing.T) {
	for asker, at := range []ring.Position{low, high} {
		w := warmWorld(t)
		entry := w.entry()
		lead := w.At(at).Lead()
		w.At(low).Lead().Silent, w.At(high).Lead().Silent = true, true
		lead.Silent, lead.Script = false, func(wire.Message) bool {
			lead.Say(&wire.AskLast{Requests: []wire.Postponed{{Body: entry.Signed.Txns[0].Hash(), At: at}}})
			return true
		}
		outcomes := [2]*outcome{w.send(low, entry), w.send(high, entry)}
		w.Run(300 * time.Millisecond)
		require.NotNil(t, outcomes[asker].Postponed)
		require.Nil(t, outcomes[1-asker].Postponed)
	}
}
