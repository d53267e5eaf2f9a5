package blocklog_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/blocklog"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/roster/rostertest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func addTerms(disk kv.Disk, past blocklog.Past, from, to uint64) (full bool) {
	var terms []wire.Milestone
	for height := from; height <= to; height++ {
		terms = append(terms, wire.Milestone{Since: height, Height: height})
	}
	changes, full := past.Add(disk, terms)
	disk.Write(append(changes, past.NoteFetched(to)))
	return full
}

func TestAPastThatIsFullDropsItsOldest(t *testing.T) {
	disk, past := rostertest.New(t, 0).Disk, blocklog.Past{}
	require.False(t, addTerms(disk, past, 1, blocklog.MaxPast))
	require.True(t, addTerms(disk, past, blocklog.MaxPast+1, blocklog.MaxPast+10))
	kept := past.Bearing(disk, 1, math.MaxUint64, 2*blocklog.MaxPast)
	require.Equal(t, blocklog.MaxPast, len(kept))
	require.EqualValues(t, 11, kept[0].Height)
}

func TestAHalfHasItsParentsPastAndNoOther(t *testing.T) {
	disk, halves := rostertest.New(t, 0).Disk, ring.Arc{}.Halves()
	whole, low, high, revived := blocklog.Past{}, blocklog.Past{Arc: halves[0]}, blocklog.Past{Arc: halves[1]}, blocklog.Past{Generation: 1}
	addTerms(disk, whole, 1, 2)
	addTerms(disk, low, 3, 4)
	addTerms(disk, high, 5, 6)
	addTerms(disk, revived, 7, 8)
	require.Equal(t, []wire.Milestone{{Since: 2, Height: 2}, {Since: 3, Height: 3}}, low.Bearing(disk, 2, 9, 2))
	require.Equal(t, []wire.Milestone{{Since: 2, Height: 2}, {Since: 5, Height: 5}}, high.Bearing(disk, 2, 5, 9))
	require.EqualValues(t, 4, low.Fetched(disk))
	require.Equal(t, []blocklog.Past{whole, revived, low, high}, blocklog.Pasts(disk))
}
