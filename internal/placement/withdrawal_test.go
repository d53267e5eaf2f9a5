package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// One voter briefly wants another unseated, and the coordinator changes meanwhile. The role may come back.
func TestAReportIsWithdrawnFromAFormerCoordinator(t *testing.T) {
	r := newRing(t, 1, 40, 0)
	a := r.arcs[0]
	first, second := a.Coordinator(a.term), a.Coordinator(a.term+1)
	voter, suspect := r.byID[a.Coordinator(a.term+2)], a.Coordinator(a.term+3)
	holds := map[wire.Key]bool{}
	r.Filter(func(from, to *sim.Host, m wire.Message) bool {
		if report, ok := m.(*wire.SeatReport); ok && from == voter.machine {
			holds[to.ID()] = len(report.Sightings) > 0
		}
		return true
	})

	voter.barred = []wire.Key{suspect}
	voter.Changed()
	require.True(t, r.RunUntil(time.Minute, func() bool { return holds[first] }), "set-up: it reports")
	r.nextTerm(a)
	require.True(t, r.RunUntil(reportsOverdue/2, func() bool { return holds[second] }), "set-up: it follows the role")
	voter.barred = nil
	voter.Changed()
	r.Run(time.Second)
	require.Equal(t, map[wire.Key]bool{first: false, second: false}, holds)
}
