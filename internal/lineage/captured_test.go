package lineage_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/courier/couriertest"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Three sets of voters take turns, so that no link can be skipped. Each handoff is one small message.
func TestACapturedArcsLineageCostsNoMoreMemoryThanItSends(t *testing.T) {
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

// No splinter follows another, and each has a copy of the same long path. The other arc's is long too.
func TestACapturedArcsSplintersPushOutOnlyEachOther(t *testing.T) {
	r := couriertest.New()
	directory, captured, honest := lineage.NewDirectory(r.Trust, 512), r.Cohorts[0], r.Cohorts[1]
	link := captured.HandOver(captured.Peers, captured.Arc.Arc)[0].Links[0]
	path, kept := slices.Repeat([]wire.Link{link}, 10_000), 0
	directory.Add(&lineage.Proved{Cohort: honest.Cohort, Links: path})
	var splinters []wire.Hash
	for i := range ring.Position(256) {
		record := captured.Cohort.Cohort
		record.Epoch, record.Arc.Arc = 10_000, ring.ArcAt(i<<48, 16)
		splinter, err := lineage.NewCohort(record)
		require.NoError(t, err)
		directory.Add(&lineage.Proved{Cohort: splinter, Links: path})
		require.NotNil(t, directory.Get(splinter.ID))
		splinters = append(splinters, splinter.ID)
	}
	for _, id := range splinters {
		if directory.Get(id) != nil {
			kept += len(path) * link.Msgsize()
		}
	}
	require.LessOrEqual(t, kept, 256<<20)
	require.NotNil(t, directory.Get(honest.ID))
}

func TestSplintersUnderSeveralAnchorsShareOneBound(t *testing.T) {
	r := couriertest.New()
	directory, sizes, kept := lineage.NewDirectory(r.Trust, 512), map[wire.Hash]int{}, 0
	for _, anchor := range slices.Clone(r.Cohorts) {
		link := anchor.HandOver(anchor.Peers, anchor.Arc.Arc)[0].Links[0]
		path := slices.Repeat([]wire.Link{link}, 10_000)
		for i := range ring.Position(200) {
			record := anchor.Cohort.Cohort
			record.Epoch, record.Arc.Arc = 10_000, ring.ArcAt(anchor.Arc.Start+i<<48, 16)
			splinter, err := lineage.NewCohort(record)
			require.NoError(t, err)
			directory.Add(&lineage.Proved{Cohort: splinter, Links: path})
			sizes[splinter.ID] = len(path) * link.Msgsize()
		}
	}
	for id, size := range sizes {
		if directory.Get(id) != nil {
			kept += size
		}
	}
	require.LessOrEqual(t, kept, 320<<20)
}
