package commit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestNoArcGivesResultsForAnothersKeys(t *testing.T) {
	w, _, x, y := bank(t)
	vote := func(a *worldArc, ops ...wire.OpResult) courier.Delivery {
		result := wire.Result{Arc: a.Cohort.Arc, Ops: ops}
		return courier.Delivery{Cohort: a.Cohort, Receipt: wire.Receipt{Results: []wire.Proven{{Result: result}}}}
	}
	read := &wire.Txn{App: w.Grant.Card.App, Ops: []wire.Op{get(x), get(y)}}
	honest, own := wire.OpResult{Op: 0, Number: 1000}, wire.OpResult{Op: 1, Number: 5}
	for _, lie := range []wire.OpResult{{Op: 0, Number: 7}, {Op: 9}} {
		votes := []courier.Delivery{vote(w.arcs[0], honest), vote(w.arcs[1], lie, own)}
		require.Equal(t, []wire.OpResult{honest, own}, merge(votes, read))
	}
}
