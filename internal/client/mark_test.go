package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Rules 3 count no deletions, so their marks prove nothing.
func TestAMarkFromRules3NeverHolds(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	for rules, holds := range map[uint32]bool{3: false, 4: true} {
		cohort := *w.At(w.client.Position("k")).Cohort
		cohort.Rules = rules
		req, refusal := w.client.prepare(&Txn{Ops: []Op{{Kind: OpGet, Key: "k", Mark: true}}})
		require.Nil(t, refusal)
		var mark uint64
		req.done = func(reply Reply, _ error) { mark = reply.Results[0].Mark }
		w.client.pending, w.client.pendingBytes = 1, req.bytes
		answer := w.Answer(cohort.Arc.Arc, &wire.Query{App: w.app.Grant.Card.App, Ops: req.ops})
		req.answered(courier.Delivery{Cohort: &lineage.Proved{Cohort: &cohort}, Answer: &answer})

		_, err := w.try(Txn{Checks: []Check{{Key: "k", AbsentSince: &mark}}})
		require.Equal(t, holds, err == nil, "rules %d: %v", rules, err)
	}
}
