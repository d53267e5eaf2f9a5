package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/cachedir"
	"github.com/lanternfield/ringcohort/internal/client"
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

func TestAReaderThatHasSeenADeleteRefusesAnArcThatHasGoneBack(t *testing.T) {
	t.Parallel()
	w, _ := savedAfterAColdBackup(t)
	reader := w.NewApp("shop")
	neverOld(t, reader)
	restore := w.coldBackup()
	_, err := w.app.Do(client.Op{Kind: client.OpDelete, Key: "k"})
	require.NoError(t, err)
	got, _ := reader.Get("k")
	require.Empty(t, got.Value)
	w.Run(time.Second)
	restore()
	w.expectRefused(reader, "k")
}

func TestAWriterRefusesAnArcThatHasGoneBackToAnEarlierEpoch(t *testing.T) {
	t.Parallel()
	w, restore := savedAfterAColdBackup(t)
	founders, memory := w.Peers, cachedir.Open("")
	newcomer := w.Join(simring.PeerConfig{})
	require.True(t, w.Await(5*time.Minute, func() bool { return w.arc("k").Epoch > 0 }))
	writer := w.NewApp("shop")
	writer.Client.KeepSeenIn(memory)
	require.NoError(t, writer.Put("k", "saved"))
	writer.Client.SaveSeen()
	writer.Process().Exit()
	newcomer.Kill()
	w.Peers = founders
	restore()
	writer = w.NewApp("shop")
	writer.Client.KeepSeenIn(memory)
	w.expectRefused(writer, "k")
}
