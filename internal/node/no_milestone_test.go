package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/blocklog"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// The holder stopped as its epoch began, on a release that kept no milestones. No path leads from that epoch any more.
func TestAHolderWithNoBlockToAskAboutKeepsItsCopy(t *testing.T) {
	t.Parallel()
	w := newWorld(t, oneSmallArc(1, 6))
	w.Filter(nil)
	w.put("k", "saved")
	leaver := lastVoter(w)
	leaver.Leave()
	require.True(t, w.Await(time.Hour, func() bool { return !leaver.Up() }), "set-up: it leaves")
	w.Run(time.Minute)
	s := w.newSteward("k")
	s.tellAll(&wire.Locate{Position: s.at})

	a, cohort := &absence{world: w, absent: lastVoter(w)}, s.lost.Cohort
	a.absent.Disk().Write(blocklog.Begin(cohort, false), blocklog.Records(cohort.ID))
	a.absent.Disk().AfterSync(func() {})
	a.Run(100 * time.Millisecond)
	a.absent.Kill()
	require.Empty(t, blocklog.Ancestry(a.absent.Disk(), cohort.ID).Milestones, "set-up")
	a.turnOver()
	a.checkpoint()
	a.expectOutUntilRejoin(false)
}
