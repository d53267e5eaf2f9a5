package liars_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// One lying coordinator commits every entry promptly, in a block whose time makes it late or else early.
// Voters let a block be 5 minutes behind or 30 s ahead, and let time go back after a leap.
func TestACoordinatorThatMisdatesEveryWriteIsReplaced(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"control", "liar"} {
		t.Run(name, func(t *testing.T) {
			const span = 10 * time.Minute
			w := quietWorld(t, 1)
			l := usurp(w)
			w.Run(2 * time.Minute)
			l.serve(span+time.Minute, func(entries []wire.Entry, done func(*wire.Cert)) {
				at := w.Now()
				if name == "liar" {
					at = at.Add(29 * time.Second)
					if entries[0].Signed.Txns[0].Deadline >= wire.TimeOf(at) {
						at = time.UnixMilli(int64(max(l.log.EarliestAfter(l.tip), wire.TimeOf(w.Now().Add(-4*time.Minute)))))
					}
				}
				l.propose(l.high, at, entries, func(cert *wire.Cert) { l.propose(cert, at, nil, done) })
			})
			saved, tried, err := writeFor(w, span)
			got, readErr := w.reader.Get("key")
			t.Logf("%d of %d writes saved in %v; the key holds %q (%v); the liar still coordinates: %v, in term %d; last error: %v",
				saved, tried, span, got.Value, readErr, w.Coordinator(0) == l.peer, w.Arc(0).Term, err)
			require.GreaterOrEqual(t, saved, tried-1, "one liar of 19 should cost one failover")
		})
	}
}

// An empty block makes each leap, so the block with the entries only keeps its parent's time.
func TestACoordinatorThatLeapsInEmptyBlocksIsReplaced(t *testing.T) {
	t.Parallel()
	const span = 3 * time.Minute
	w := quietWorld(t, 1)
	l := usurp(w)
	w.Run(5 * time.Minute)
	l.serve(span+time.Minute, func(entries []wire.Entry, done func(*wire.Cert)) {
		at := w.Now().Add(29 * time.Second)
		if entries[0].Signed.Txns[0].Deadline >= wire.TimeOf(at) {
			at = time.UnixMilli(int64(max(l.log.EarliestAfter(l.tip), wire.TimeOf(w.Now().Add(-4*time.Minute)))))
		}
		l.propose(l.high, at, nil, func(cert *wire.Cert) {
			l.propose(cert, at, entries, func(cert *wire.Cert) { l.propose(cert, at, nil, done) })
		})
	})
	saved, tried, err := writeFor(w, span)
	require.GreaterOrEqual(t, saved, tried-1, "one liar of 19 should cost one failover; last error: %v", err)
}
