package liars_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A coordinator hears of none of an app's large writes, and serves all else. Their client waits only the usual 5 s.
func TestACensorOfLargeWritesLosesItsRole(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ bytes, othersBytes int }{{100_000, 10}, {1 << 20, 10}, {20_000, 20_000}, {1 << 20, 20_000}} {
		t.Run(fmt.Sprintf("%d bytes beside %d", c.bytes, c.othersBytes), func(t *testing.T) {
			t.Parallel()
			const span = 90 * time.Second
			w := quietWorld(t, 1)
			censor, victim := w.Coordinator(0), w.NewApp("victim")
			require.NoError(t, victim.Put("small", "v"))
			w.Filter(func(_, to *sim.Host, m wire.Message) bool {
				submit, ok := m.(*wire.Submit)
				return !ok || to != censor.Host || !slices.ContainsFunc(submit.Entries, func(e wire.Entry) bool {
					return e.Signed.Grant.Card.App == victim.File.Grant.Card.App && e.Msgsize() > 16<<10
				})
			})
			repeatFor(w, 500*time.Millisecond, span, func() { w.writer.Go(putAll("", strings.Repeat("x", c.othersBytes), "other")) })

			began, saved := w.Elapsed(), false
			for !saved && w.Elapsed()-began < span {
				saved = victim.Put("large", strings.Repeat("x", c.bytes)) == nil
			}
			t.Log("after", w.Elapsed()-began)
			require.True(t, saved)
			require.NotEqual(t, censor, w.Coordinator(0))
		})
	}
}
