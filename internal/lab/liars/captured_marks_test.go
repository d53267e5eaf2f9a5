package liars_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/merkle"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// refusedByItself resolves a batch of requests, each of a made-up app, on the colluders' own word that they refused it.
func (r *capturedRing) refusedByItself() wire.Entry {
	entry, receipt := wire.Entry{Step: wire.StepResolve}, wire.Receipt{}
	var leaves []wire.Hash
	for range txn.MaxBatch {
		t := r.madeUp(0, wire.Op{Kind: wire.OpPut, Value: []byte{1}}).Signed.Txns[0]
		t.App, t.Deadline = t.ID, t.Born.Add(59*time.Second)
		for !r.own.Arc.Contains(t.Ops[0].Name.Position(t.App)) {
			t.Ops[0].Name.Group[3]++
		}
		result := wire.Result{Ticket: wire.Ticket{Body: t.Hash(), Step: wire.StepVote}, App: t.App, ID: t.ID, Arc: r.own.Arc, Verdict: wire.VerdictRetry}
		entry.Signed.Txns, leaves = append(entry.Signed.Txns, t), append(leaves, result.Hash())
		receipt.Results = append(receipt.Results, wire.Proven{Result: result.Bare()})
	}
	tree := merkle.New(leaves)
	for i := range receipt.Results {
		receipt.Results[i].Index, receipt.Results[i].Path = uint32(i), tree.Path(i)
	}
	receipt.Cert = r.certify(&r.own.Cohort, 1, wire.Commit{Results: tree.Root(), ResultCount: uint32(len(leaves))})
	entry.Evidence = []wire.Receipt{receipt}
	return entry
}

func TestACapturedArcWithNoAppsKeyCannotPassAHoldersBudget(t *testing.T) {
	t.Parallel()
	if openbug.Fails(t, "PC27", "bytes that a holder keeps for the captured arc") {
		return
	}
	r := smallCapturedRing(t)
	r.holders = r.holders[:1]
	r.enlist()
	for range 32 {
		entries := make([]wire.Entry, 24)
		for i := range entries {
			entries[i] = r.refusedByItself()
		}
		r.commitEntries(entries...)
	}
	require.Less(t, bytesIn(r.holders[0], txn.Ranges(r.captured.Arc.Arc)...), int(smallBudget), "bytes that a holder keeps for the captured arc")
}
