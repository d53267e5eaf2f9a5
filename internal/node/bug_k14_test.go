package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
)

// Fifteen voters are off for a day, and the stewards recover the arc from the other four. The fifteen then
// start, cut off from those four, beside a client that has not heard of the recovery.
func TestBugK14AReplacedCohortLosesNoWriteInSilence(t *testing.T) {
	if openbug.Fails(t, "K14") {
		return
	}
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 2}, Peers: simring.Servers(19), Arcs: 1})
	w.put("k", "before")
	w.Run(time.Second)
	voters := w.voters("k")
	lost, survivors := voters[:15], voters[15:]
	killAll(lost)
	w.Run(24 * time.Hour)
	s := w.newSteward("k")
	s.publish(s.plan().Revived)
	w.Run(5 * time.Second)
	w.put("k", "in the new generation")
	w.Run(10 * time.Minute)

	unaware := w.NewApp("shop")
	heal := w.Partition(append(simring.Hosts(survivors...), w.app.Host, s.host)...)
	restartAll(lost)
	w.Run(10 * time.Second)
	got, readErr := unaware.Get("k")
	writeErr := unaware.Put("paid", "yes")
	heal()
	w.Run(10 * time.Minute)
	t.Logf("the old cohort read %q (%v), and its write ended in %v", got.Value, readErr, writeErr)

	warned := slices.ContainsFunc(w.Peers, func(p *simring.Peer) bool { return len(p.Node.Status().Warnings) > 0 })
	if writeErr == nil && !warned {
		after, err := w.app.Get("paid")
		require.NoError(t, err)
		require.Equal(t, "yes", string(after.Value), "a write that was saved after the recovery is gone, and no peer says so")
	}
}
