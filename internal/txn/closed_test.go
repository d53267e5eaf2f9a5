package txn_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// readAcross is an arc's verdict on a read to which the other has said yes.
func readAcross(here, other testArc, read wire.Txn) wire.Verdict {
	return resultOf(here.vote(read, other.Forge(voteOn(read, wire.VerdictYes)))).Verdict
}

func TestReadsAcrossArcsDoNotFillAnAppsRoomAfterAnOutage(t *testing.T) {
	t.Parallel()
	a, b, x, y := twoArcs(t)
	b.Become(b.Grant.Card.App, 1000)
	ops := []wire.Op{get(x)}
	for i := range 100 {
		ops = append(ops, get(b.NameIn(b.Context.Arc, i)))
	}
	b.Time = b.Time.Add(8 * time.Hour)
	for i := range 600 {
		b.Time = b.Time.Add(time.Second)
		require.Equal(t, wire.VerdictCommitted, readAcross(b, a, b.request(ops...)), "after %d s", i)
	}
	b.do(put(y, "v"), remove(y))
}

// The clocks are a year ahead for a while, and the marks of that time are dropped. The outage comes once they are right again.
func TestReadsDoNotFillAnAppsRoomInAnOutageAfterTimeWentBack(t *testing.T) {
	t.Parallel()
	a, b, x, y := twoArcs(t)
	b.Become(b.Grant.Card.App, 1000)
	ops := []wire.Op{get(x)}
	for i := range 100 {
		ops = append(ops, get(b.NameIn(b.Context.Arc, i)))
	}
	readFrom := func(start wire.Time, seconds int) (dropped wire.Txn) {
		for i := range seconds {
			b.Time = start.Add(time.Duration(i) * time.Second)
			read := b.request(ops...)
			require.Equal(t, wire.VerdictCommitted, readAcross(b, a, read), "after %d s", i)
			if i == seconds-60 {
				dropped = read
			}
		}
		return dropped
	}
	right := b.Time
	ahead := readFrom(right.Add(365*24*time.Hour), 200)
	b.Time = right
	b.Commit()
	after := readFrom(right.Add(8*time.Hour), 600)
	for _, read := range []wire.Txn{ahead, after} {
		b.Time = read.Deadline
		require.Equal(t, wire.VerdictRetry, readAcross(b, a, read), "no second yes")
	}
	b.Time = right.Add(9 * time.Hour)
	require.Equal(t, wire.VerdictCommitted, readAcross(b, a, b.request(get(x), get(y))), "the time between is open")
}

func TestAReadWhoseMarkWasDroppedGetsNoSecondYesWhenTimeGoesBack(t *testing.T) {
	for _, gap := range []time.Duration{5 * time.Minute, time.Hour} { // only the second begins an era
		t.Run(gap.String(), func(t *testing.T) { replayDroppedReads(t, gap) })
	}
}

func replayDroppedReads(t *testing.T, gap time.Duration) {
	a, b, x, y := twoArcs(t)
	for range 3 { // so that the app has much overhead
		b.do(put(y, megabyte), get(y))
	}
	marks := func() (count int) {
		b.State.Scan(kv.Prefixed([]byte("de")), func(_, _ []byte) bool { count++; return true })
		return count
	}
	small := b.NameIn(b.Context.Arc, 1)
	before := b.Time
	b.Time = before.Add(gap)
	leapt := b.Time
	var reads []wire.Txn
	for i := range 16 {
		read := b.request(get(x), get(b.NameIn(b.Context.Arc, 1+i)))
		read.Attempt = uint32(1 + i%4)
		require.Equal(t, wire.VerdictCommitted, readAcross(b, a, read))
		reads = append(reads, read)
	}
	b.sweepAfter(20 * time.Second)
	require.Equal(t, 4, marks(), "fourth attempts keep theirs")

	b.Time = before
	require.Equal(t, wire.VerdictCommitted, readAcross(b, a, b.request(get(x), get(small))))
	b.Time = leapt
	b.Commit()
	parts := []testArc{b}
	for range 2 {
		var next []testArc
		for _, whole := range parts {
			for range 8 {
				whole.Commit(txn.Unsigned(wire.StepCensus, wire.Txn{}))
			}
			halves := whole.Split()
			require.NotNil(t, halves)
			for _, half := range halves {
				require.Nil(t, half.Split(), "a quarter would not know the span")
				next = append(next, testArc{half, b.requests})
			}
		}
		parts = next
	}
	for _, read := range reads {
		for _, part := range parts {
			if part.Context.Arc.Contains(read.Ops[1].Name.Position(read.App)) {
				require.Equal(t, wire.VerdictRetry, readAcross(part, a, read))
				read.Attempt = 5
				require.Equal(t, wire.VerdictCommitted, readAcross(part, a, read), "a later attempt is served")
			}
		}
	}
	for _, part := range parts {
		part.sweepAfter(time.Hour)
	}
	require.Zero(t, marks())
	b.State.Scan(kv.Prefixed([]byte("du")), func(key, _ []byte) bool {
		require.False(t, len(key) > 10 && key[10] == 2, "the span is still stored")
		return true
	})
}
