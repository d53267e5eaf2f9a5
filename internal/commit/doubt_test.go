package commit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/courier/couriertest"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestDoubtEndsOnceManyArcsHaveAnsweredAndNoneIsLost(t *testing.T) {
	h := couriertest.New().Host
	s := newArcHealth(h)
	hear := func(arcs int) {
		for i := range arcs {
			s.observe(&wire.Result{Arc: wire.Arc{Arc: ring.ArcAt(ring.Position(i)<<56, 8)}})
		}
	}
	h.Run(time.Second)
	s.noteLoss()
	hear(reassuringArcs)
	require.True(t, s.doubting(), "the requests to other dead arcs have not timed out yet")

	h.Run(time.Second)
	s.noteLoss()
	h.Run(doubtEvery)
	hear(reassuringArcs - 1)
	hear(reassuringArcs - 1)
	require.True(t, s.doubting())
	hear(reassuringArcs)
	require.False(t, s.doubting())
}
