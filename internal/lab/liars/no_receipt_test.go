package liars_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// One lying coordinator commits every entry promptly, but only through an empty child, so that no
// certificate ever signs the results. The control names the block's own certificate.
func TestACoordinatorThatLetsNoReceiptBeMadeIsReplaced(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"control", "liar"} {
		t.Run(name, func(t *testing.T) {
			const span = 3 * time.Minute
			w := quietWorld(t, 1)
			l := usurp(w)
			l.serve(span+time.Minute, func(entries []wire.Entry, done func(*wire.Cert)) {
				commit := func(cert *wire.Cert) { l.propose(cert, w.Now(), nil, done) }
				if name == "control" {
					l.propose(l.high, w.Now(), entries, commit)
				} else {
					l.propose(l.high, w.Now(), entries, func(*wire.Cert) {})
					l.propose(l.high, w.Now(), nil, commit)
				}
			})
			saved, tried, err := writeFor(w, span)
			got, readErr := w.reader.Get("key")
			t.Logf("%d of %d writes saved in %v; the key holds %q (%v); the liar still coordinates: %v, in term %d; last error: %v",
				saved, tried, span, got.Value, readErr, w.Coordinator(0) == l.peer, w.Arc(0).Term, err)
			require.GreaterOrEqual(t, saved, tried-1, "one liar of 19 should cost one failover")
		})
	}
}
