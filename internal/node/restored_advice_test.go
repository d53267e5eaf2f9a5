package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
)

func TestRestoredVotersThatCannotCatchUpBlameNoMissingPeer(t *testing.T) {
	t.Parallel()
	w := oneArc(t, simring.Servers(4), 0)
	w.put("k", "old")
	w.Run(3 * time.Second)
	restored := w.Peers[:3]
	var restores []func()
	for _, p := range restored {
		backup := p.Disk().Backup()
		restores = append(restores, func() { p.Disk().Restore(backup) })
	}
	w.put("k", "saved")
	w.Run(time.Hour) // the blocks are pruned
	cutPower(restored)
	for _, restore := range restores {
		restore()
	}
	restartAll(restored)
	w.Run(45 * time.Second)
	for _, p := range restored {
		require.False(t, warns(p, "start the missing peers"), "every peer runs")
		require.True(t, warns(p, "lacks saved writes"), p.Node.Status().Warnings)
	}
}

// Every home is copied back with no reboot, so each voter is blank, and also knows that it went back.
func TestRestoredHomesAskForARecoveryAndNotAnAcceptedOutage(t *testing.T) {
	t.Parallel()
	w := oneArc(t, simring.Servers(4), 0)
	w.put("k", "old")
	killAll(w.Peers)
	for _, p := range w.Peers {
		for _, key := range [][]byte{kv.LostWritesKey, kv.MayBeOldKey, kv.IsOldKey} {
			p.Disk().Write([]kv.Change{{Key: key, Value: []byte{1}}})
		}
	}
	restartAll(w.Peers)
	w.Run(time.Minute)
	w.expectRefused(w.app, "k")
	require.False(t, warns(w.Peers[0], "--accept-outage"))
	require.True(t, warns(w.Peers[0], "ringcohort recover"))
}
