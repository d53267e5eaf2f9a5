package lineage_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/courier/couriertest"
	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/lineage"
)

// Three sets of voters take turns, so that no link can be skipped. Each handoff is one small message.
func TestACapturedArcsLineageCostsNoMoreMemoryThanItSends(t *testing.T) {
	if openbug.Fails(t, "R151") {
		return
	}
	const handoffs = 200
	r := couriertest.New()
	cohort, directory, kept := r.At(0), lineage.NewDirectory(r.Trust, 512), 0
	var all []*lineage.Proved
	for i := range handoffs {
		known := cohort.ID
		cohort = cohort.HandOver(r.Peers[(i+1)%3*couriertest.Voters:][:couriertest.Voters], cohort.Arc.Arc)[0]
		learnt, err := directory.Learn(cohort.Proof(r.Trust, 0, known))
		require.NoError(t, err)
		all = append(all, learnt)
	}
	for _, learnt := range all {
		if still := directory.Get(learnt.ID); still != nil {
			kept += len(still.Links)
		}
	}
	require.Less(t, kept, 10*handoffs)
}
