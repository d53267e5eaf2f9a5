package liars_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A voter has missed a block, and has long asked for it in vain. Its vote is then needed by a new
// coordinator, which builds on that block and so has it.
func TestAVoterThatWaitsForABlockAsksANewCoordinatorAtOnce(t *testing.T) {
	t.Parallel()
	w := servers(t, voters)
	w.round()
	seats := w.Voters(0)
	behind, heir := seats[voters-1], seats[1]
	var lacking bool
	w.Filter(func(from, to *sim.Host, m wire.Message) bool {
		switch m := m.(type) {
		case *wire.Proposal:
			return to != behind.Host || lacking
		case *wire.Chain:
			return to != behind.Host || len(m.Blocks) == 0 || from == heir.Host && heir.Holding(0).Coordinator == heir.ID()
		}
		return true
	})
	w.round()
	w.Run(10 * time.Second)
	lacking = true
	require.Less(t, behind.Holding(0).Height, heir.Holding(0).Height)

	seats[0].Kill()
	w.round()
	require.Equal(t, heir, w.Coordinator(0))
	require.True(t, w.Await(time.Second, func() bool { return behind.Holding(0).Height == heir.Holding(0).Height }))
}
