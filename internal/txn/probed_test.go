package txn_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func (a testArc) probe(t wire.Txn, evidence wire.Receipt) wire.Verdict {
	return resultOf(a.Commit(txn.Unsigned(wire.StepProbe, t, txn.Evidence(&evidence)))[0]).Verdict
}

func voteOn(t wire.Txn, verdict wire.Verdict) wire.Result {
	return wire.Result{Ticket: wire.Ticket{Body: t.Hash(), Step: wire.StepVote}, Verdict: verdict}
}

// overhead is the stored count of what the app has beside its keys, or nil if that is nothing.
func (a testArc) overhead() []byte {
	return a.State.Get(append(binary.BigEndian.AppendUint64([]byte("do"), uint64(a.Context.Arc.Start)), a.Grant.Card.App[:]...))
}

func TestAProbeGetsAFinalNoAfterAnOutageWhateverTheAppStores(t *testing.T) {
	a, b, x, y := twoArcs(t)
	b.do(put(y, megabyte))
	b.do(put(y, megabyte), get(y))
	b.do(put(y, megabyte), get(y))
	require.NotNil(t, b.overhead())
	left, before := a.request(put(x, "new"), put(y, "new")), b.Time
	yes := a.expect(wire.VerdictYes, left)
	b.Time = before.Add(5 * time.Minute)
	require.Equal(t, wire.VerdictLate, b.probe(left, yes))
	b.Time = before // as it still may
	b.expect(wire.VerdictRetry, left, yes)
}

// The other arc is captured, and invents attempts.
func TestTheMarksOfProbesAreBoundedAndTakeNoneOfAnAppsRoom(t *testing.T) {
	a, b, x, y := twoArcs(t)
	b.Become(b.Grant.Card.App, 1000)
	invent := func() wire.Txn {
		t := b.request(put(x, ""), put(y, ""))
		t.Deadline = b.Time - 1
		return t
	}
	b.Time = b.Time.Add(time.Hour)
	first := invent()
	require.Equal(t, wire.VerdictLate, b.probe(first, a.Forge(voteOn(first, wire.VerdictYes))))

	// A resolution that prolongs the mark does not move it to the app's charge.
	first.Deadline++
	b.resolve(first, a.Forge(voteOn(first, wire.VerdictRetry)))
	require.Zero(t, b.overhead())

	for blocks, last := 0, wire.VerdictLate; last == wire.VerdictLate; blocks++ {
		require.Less(t, blocks, 300)
		flood, yeses := wire.Entry{Step: wire.StepProbe}, []wire.Result{}
		for range txn.MaxBatch {
			t := invent()
			flood.Signed.Txns = append(flood.Signed.Txns, t)
			yeses = append(yeses, voteOn(t, wire.VerdictYes))
		}
		flood.Evidence, b.Tally.Debt = []wire.Receipt{a.Forge(yeses...)}, 0
		last = resultOf(b.Commit(flood)[txn.MaxBatch-1]).Verdict
	}
	require.InDelta(t, 1<<20, b.stored(), 1000)
	require.Zero(t, b.overhead())

	b.sweepAfter(20 * time.Minute)
	for range 8 {
		b.Tally.Debt = 8192
		b.Commit()
	}
	require.Zero(t, b.stored(), "their count goes with them")
}
