package courier_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// A steward picks anchors from the path of the cohort that answers. Redirects have bridges whoever asks, and may outrun the lineage.
func TestAnOwnerThatTakesNoBridgesIsAnsweredOnlyWithALineage(t *testing.T) {
	w := warmWorld(t)
	old := w.At(low)
	next := old.HandOver(old.Peers, old.Arc.Arc)[0].HandOver(old.Peers, old.Arc.Arc)[0]
	lead := next.Lead()
	lead.Script = func(m wire.Message) bool {
		switch m := m.(type) {
		case *wire.Submit:
			redirect := next.Located(low)
			redirect.Lineage.Links = []wire.Link{old.BridgeTo(next)}
			lead.Say(redirect)
			lead.Say(next.Receipt(m))
		case *wire.LineageAsk:
			lead.Say(next.Page(w.Trust, m))
		default:
			return false
		}
		return true
	}
	o := w.submit(low)
	w.Run(time.Second)
	require.Equal(t, 1, o.calls)
	require.True(t, o.Cohort.Traced())
	require.Equal(t, next.Links, o.Cohort.Links)
}
