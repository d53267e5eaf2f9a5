package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/txn"
)

// restoredTwice has disks go back to the same snapshots again after their recovery, which saved writes up to a version.
func restoredTwice(t *testing.T) (w *world, s *steward, first *lineage.Cohort, lost uint64) {
	w, restore, _ := loseWrites(t)
	goBack := func() {
		killAndRestore(w.Peers[:3], restore)
		restartAll(w.Peers[:3])
		w.Run(time.Minute)
	}
	goBack()
	s = w.newSteward("k")
	first = s.plan().Revived
	s.publish(first)
	w.Run(15 * time.Second)
	for range 100 {
		w.put("k", "lost again")
	}
	got, err := w.app.Get("k")
	require.NoError(t, err)
	goBack()
	return w, s, first, got.Version
}

// A steward who knows nothing of the first recovery drafts another, and then the first is published again.
// The arc may refuse, or go on with new versions.
func TestAnotherDraftDoesNotStartAGenerationAgain(t *testing.T) {
	t.Parallel()
	for _, restart := range []bool{false, true} {
		w, s, first, lost := restoredTwice(t)
		w.newSteward("k").plan()
		if restart {
			restartAll(w.Peers[:3])
		}
		s.publish(first)
		w.Run(15 * time.Second)
		w.app = w.NewApp("shop")
		if _, err := w.app.Get("k"); codeOf(err) != client.CodeUnavailable {
			w.expectVersionAbove(lost)
		}
	}
}

func TestASecondRecoveryFromTheSameSnapshotsGivesOtherVersions(t *testing.T) {
	t.Parallel()
	w, _, first, lost := restoredTwice(t)
	s := w.newSteward("k")
	second := s.plan().Revived
	require.Equal(t, second.ID, s.plan().Revived.ID, "a draft that is made again is no rival")
	s.publish(second)
	w.Run(15 * time.Second)
	w.app = w.NewApp("shop")
	w.put("k", "new")
	got, err := w.app.Get("k")
	require.NoError(t, err)
	require.True(t, got.Version > lost || txn.HeightOf(got.Version) < first.Start.Height, "a lost write's version is given out again")
}
