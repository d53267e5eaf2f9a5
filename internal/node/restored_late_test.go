package node_test

import (
	"testing"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/openbug"
)

// After an outage the sound holders start 3 s after the restored ones, so at first their ports refuse.
func TestRestoredVotersWaitForHoldersThatAreStillStarting(t *testing.T) {
	t.Parallel()
	w, rest, restore := backedUp(t, 13)
	killAll(rest)
	restore()
	for _, p := range rest {
		w.After(time.Second, p.Restart)
	}
	w.app = w.NewApp("shop")
	w.expect("k", "saved")
}

func TestAReaderRefusesAnArcThatHasGoneBackHoweverFarItGoesOn(t *testing.T) {
	t.Parallel()
	if openbug.Fails(t, "R440") {
		return
	}
	w, restore := savedAfterAColdBackup(t)
	reader := w.NewApp("shop")
	neverOld(t, reader)
	restore()
	w.writeOnAndPrune()
	neverOld(t, reader)
}
