package node_test

import (
	"testing"
	"time"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
)

// No machine reboots. The stopped voter's disk is sound and agrees with its witness, but it never had the write.
func TestAVoterThatMissedAWriteDoesNotEndTheWaitOfThoseThatLostIt(t *testing.T) {
	t.Parallel()
	w := oneArc(t, simring.Servers(4), 0)
	w.put("k", "old")
	w.Run(3 * time.Second)
	signers, stopped := w.voters("k")[:3], w.voters("k")[3]
	stopped.Kill()
	restore := snapshotAll(signers)
	w.put("k", "saved")
	killAll(signers)
	restore()
	for _, p := range signers {
		p.Disk().Write([]kv.Change{{Key: kv.MayBeOldKey, Value: []byte{1}}, {Key: kv.IsOldKey, Value: []byte{1}}})
	}
	restartAll(w.Peers)
	w.Run(time.Minute)
	neverOld(t, w.NewApp("shop"))
}
