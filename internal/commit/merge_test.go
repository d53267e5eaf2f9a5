package commit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func voteWith(a *worldArc, ops ...wire.OpResult) courier.Delivery {
	result := wire.Result{Arc: a.Cohort.Arc, Ops: ops}
	return courier.Delivery{Cohort: a.Cohort, Receipt: wire.Receipt{Results: []wire.Proven{{Result: result}}}}
}

func TestNoArcGivesResultsForAnothersKeys(t *testing.T) {
	w, _, x, y := bank(t)
	read := &wire.Txn{App: w.Grant.Card.App, Ops: []wire.Op{get(x), get(y)}}
	honest, own := wire.OpResult{Op: 0, Number: 1000}, wire.OpResult{Op: 1, Number: 5}
	for _, lie := range []wire.OpResult{{Op: 0, Number: 7}, {Op: 9}} {
		votes := []courier.Delivery{voteWith(w.arcs[0], honest), voteWith(w.arcs[1], lie, own)}
		require.Equal(t, []wire.OpResult{honest, own}, outcomeOf(votes, read).Results)
	}
}

func TestAMissingResultIsAnErrorAndNoEmptyAnswer(t *testing.T) {
	w, _, x, y := bank(t)
	for want, last := range map[Code]wire.Op{Unavailable: get(y), Unknown: {Kind: wire.OpAdd, Name: y, Amount: 1}} {
		request := &wire.Txn{App: w.Grant.Card.App, Ops: []wire.Op{get(x), last}}
		for _, first := range [][]wire.OpResult{{{Op: 0}}, {{Op: 0}, {Op: 1}}} {
			outcome := outcomeOf([]courier.Delivery{voteWith(w.arcs[0], first...), voteWith(w.arcs[1])}, request)
			require.Equal(t, want, outcome.Code)
			require.Empty(t, outcome.Results)
			require.Contains(t, outcome.Detail, "op 1")
		}
	}
}
