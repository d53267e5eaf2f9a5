package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestASubmitThatAsksForTooMuchWorkIsRefusedWhole(t *testing.T) {
	t.Parallel()
	w := servers(t, 19)
	var sender *sim.Host
	var sent wire.Submit
	var reasons []wire.Reason
	w.pass = func(from, _ *sim.Host, m wire.Message) bool {
		if submit, ok := m.(*wire.Submit); ok && !submit.Relayed && submit.Entries[0].Step == wire.StepVote && sender == nil {
			sender, sent = from, *submit
		} else if refusal, ok := m.(*wire.Refusal); ok {
			reasons = append(reasons, refusal.Reason)
		}
		return true
	}
	w.put("k", "v")
	forged, laden := sent.Entries[0], sent.Entries[0]
	forged.Signed.Signature[3]++
	laden.Evidence = slices.Repeat([]wire.Receipt{{Cert: wire.Cert{Quorum: wire.Quorum{Signatures: make([]wire.Signature, 13)}}}}, 2000)
	for _, entries := range [][]wire.Entry{slices.Repeat([]wire.Entry{forged}, 2000), {laden}} {
		reasons = nil
		sender.Process().Send(w.coordinator("k").Addr(), &wire.Submit{Position: sent.Position, Cohort: sent.Cohort, Entries: entries})
		w.Run(5 * time.Second)
		require.Equal(t, []wire.Reason{wire.ReasonTooLarge}, reasons)
	}
	w.put("k", "later")
}
