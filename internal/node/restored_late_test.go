package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/cachedir"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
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
	w, restore := savedAfterAColdBackup(t)
	reader := w.NewApp("shop")
	neverOld(t, reader)
	restore()
	w.writeOnAndPrune()
	neverOld(t, reader)
}

// The reader met the arc before the backup, in the same term, and its process ends before the restore.
func TestARestartedReaderRefusesAnArcThatHasGoneBack(t *testing.T) {
	t.Parallel()
	w, memory := oneArc(t, simring.Servers(4), 0), cachedir.Open("")
	w.Filter(nil)
	start := func() *simring.App {
		app := w.NewApp("shop")
		app.Client.KeepSeenIn(memory)
		return app
	}
	w.put("k", "old")
	reader := start()
	_, err := reader.Get("k")
	require.NoError(t, err)
	w.Run(3 * time.Second)
	var restores []func()
	for _, p := range w.Peers {
		backup := p.Disk().Backup()
		restores = append(restores, func() { p.Disk().Restore(backup) })
	}
	w.put("k", "saved")
	got, err := reader.Get("k")
	require.NoError(t, err)
	require.Equal(t, "saved", string(got.Value))
	w.Run(time.Second)
	reader.Client.SaveSeen()
	reader.Process().Exit()

	cutPower(w.Peers)
	for _, restore := range restores {
		restore()
	}
	restartAll(w.Peers)
	w.Run(5 * time.Second)
	w.expectRefused(start(), "k")
	w.writeOnAndPrune()
	for range 2 {
		w.expectRefused(start(), "k")
	}
}

func TestAWriterThatMissesWholeEpochsRefusesAnArcThatHasGoneBack(t *testing.T) {
	t.Parallel()
	w, restore := savedAfterAColdBackup(t)
	restore()
	w.writeOnAndPrune()
	for _, gone := range w.Peers[:2] {
		w.Join(simring.PeerConfig{})
		w.Run(time.Minute)
		gone.Kill()
		w.Run(time.Minute)
	}
	require.Greater(t, w.arc("k").Epoch, uint64(1), "set-up")
	for range 3 {
		w.expectRefused(w.app, "k")
	}
}
