package node

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/blocklog"
	"github.com/lanternfield/ringcohort/internal/courier/couriertest"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// inHistory is the first cohort's voters, in some epoch of one of several histories.
func inHistory(t *testing.T, r *couriertest.Ring, history byte, epoch uint64) *lineage.Proved {
	record := r.Cohorts[0].Cohort.Cohort
	record.Epoch, record.Previous = epoch, wire.Hash{history}
	cohort, err := lineage.NewCohort(record)
	require.NoError(t, err)
	return &lineage.Proved{Cohort: cohort}
}

func TestReleasedDataOfAnotherHistoryGoesOnlyOnItsOwnersWord(t *testing.T) {
	r := couriertest.New()
	n, held, heir := idleNode(r), inHistory(t, r, 1, 8), inHistory(t, r, 1, 9)
	arc := held.Arc.Arc
	n.Disk.Write([]kv.Change{n.storage.noteLeftover(recordOf(wire.DutyArchive, held)), n.storage.release(arc, heir.Cohort, 100)})
	n.locator.heedScout(held.Cohort, inHistory(t, r, 2, 3).Cohort, n.storage.allLeftovers())

	passed := inHistory(t, r, 2, 20)
	require.NotNil(t, n.storage.archived(held.ID))
	require.True(t, n.storage.sawEnd(passed.Cohort), "no copy overwrites it")
	require.Contains(t, fmt.Sprint(n.Status().Warnings), "rejoin '0*' --accept-loss")
	require.ErrorContains(t, n.Rejoin(arc, false), "--accept-loss")
	require.NoError(t, n.Rejoin(arc, true))
	require.False(t, n.storage.sawEnd(inHistory(t, r, 2, 3).Cohort))
}

func TestAPeerThatReturnsToAHistoryInWhichItVotedIsBlank(t *testing.T) {
	r := couriertest.New()
	n, first, other := idleNode(r), inHistory(t, r, 1, 8), inHistory(t, r, 2, 3)
	hold := func(cohort *lineage.Proved) *holding {
		n.Disk.Write(blocklog.Begin(cohort.Cohort, false))
		h := n.arcs.hold(cohort)
		n.arcs.open(h)
		return h
	}
	blankOnReturn := func(from ...*holding) bool {
		changes, _ := n.arcs.supersede(first, from)
		after := kv.NewMemory()
		after.Write(changes)
		return blocklog.WasBlank(after, first.ID)
	}
	n.arcs.drop(hold(first), other.Cohort)
	h := hold(other)
	require.True(t, blankOnReturn(h), "straight from the other history")
	n.arcs.drop(h, other.Cohort)
	require.True(t, blankOnReturn(), "after it has left that too")
}

// It may need a copy, which nobody gives while the voters wait for its word.
func TestAMemberThatIsStillInAnEarlierEpochSaysThatItCanAnswerNoProbe(t *testing.T) {
	r := couriertest.New()
	n, old := idleNode(r), r.Cohorts[0]
	n.Disk.Write(blocklog.Begin(old.Cohort, false))
	n.arcs.open(n.arcs.hold(old.Proved))
	require.False(t, n.recovery.lacksOwnCopy(old.Arc.Arc))
	n.directory.Add(old.HandOver(old.Peers, old.Arc.Arc)[0].Proved)
	require.True(t, n.recovery.lacksOwnCopy(old.Arc.Arc))
}
