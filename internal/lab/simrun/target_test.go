package simrun_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/check"
	"github.com/lanternfield/ringcohort/internal/lab/record"
	"github.com/lanternfield/ringcohort/internal/lab/report"
	"github.com/lanternfield/ringcohort/internal/lab/scenario"
)

func simulateWatchedLedger(t *testing.T, peers int) (*record.Record, *report.Report) {
	s, err := scenario.Parse([]byte(`{
		"warmup": "4s", "duration": "10s", "drain": "1s", "link": {"rtt": "80ms"}, "apps": {"min": 2},
		"data": [{"name": "m", "kind": "value", "preload": true},
		         {"name": "a", "kind": "counter", "largest_keys": 30, "preload": true, "balance": 1000}],
		"streams": [{"op": "put", "data": "m", "per_peer": 1},
		            {"op": "get", "data": "m", "per_second": 2, "watch": "5s"},
		            {"op": "transfer", "data": "a", "per_second": 20, "one_app": true, "apart": "ledger"}]}`), scenario.Overrides{Width: scenario.Narrow, Peers: &peers})
	require.NoError(t, err)
	_, result := simulate(t, s, 1)
	judged, err := report.New(result)
	require.NoError(t, err)
	require.NoError(t, judged.Err())
	return result, judged
}

func TestAStreamKeepsItsRateAtAnySizeAndIsReportedApart(t *testing.T) {
	t.Parallel()
	for _, peers := range []int{4, 12} {
		result, judged := simulateWatchedLedger(t, peers)
		window := judged.Windows["all"]
		require.InDelta(t, 200, window.Apart["ledger"].Write.Offered, 50)
		require.Equal(t, window.Streams["put m"], window.All.Write)
		require.EqualValues(t, 30+3*4, result.Loading.Keys)
	}
}

func TestWhatWatchesAreToldIsJudged(t *testing.T) {
	t.Parallel()
	result, _ := simulateWatchedLedger(t, 4)
	for i := range result.Ops {
		later := &result.Ops[i]
		// A watch's next state begins when its last ended.
		before := func(next *record.Op) int {
			return slices.IndexFunc(result.Ops, func(op record.Op) bool {
				return op.Phase == record.Watched && op.End == next.Start && op.Steps[0].Key == next.Steps[0].Key
			})
		}
		if last := before(later); later.Phase == record.Watched && last >= 0 && before(&result.Ops[last]) >= 0 {
			later.Results = result.Ops[before(&result.Ops[last])].Results
			judged, err := report.New(result)
			require.NoError(t, err)
			require.NotEqual(t, check.Held, judged.Promises["linearizable"].Status, "a watch went back")
			return
		}
	}
	t.Fatal("no watch was told of three states")
}
