package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/openbug"
)

// Disks go back to the same snapshots again after their recovery. A steward who knows nothing of it
// drafts another, and then the first is published again. The arc may refuse, or go on with new versions.
func TestAnotherDraftDoesNotStartAGenerationAgain(t *testing.T) {
	t.Parallel()
	if openbug.Fails(t, "CR20", "a lost write's version is given out again") {
		return
	}
	w, restore, _ := loseWrites(t)
	survivors := w.Peers[:3]
	goBack := func() {
		killAndRestore(survivors, restore)
		restartAll(survivors)
		w.Run(time.Minute)
	}
	goBack()
	s := w.newSteward("k")
	revived := s.plan().Revived
	s.publish(revived)
	w.Run(15 * time.Second)
	for range 100 {
		w.put("k", "lost again")
	}
	lost, err := w.app.Get("k")
	require.NoError(t, err)

	goBack()
	w.newSteward("k").plan()
	s.publish(revived)
	w.Run(15 * time.Second)
	w.app = w.NewApp("shop")
	if _, err := w.app.Get("k"); codeOf(err) != client.CodeUnavailable {
		w.expectVersionAbove(lost.Version)
	}
}
