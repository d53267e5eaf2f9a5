package result

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/plan"
	"github.com/lanternfield/ringcohort/internal/lab/record"
	"github.com/lanternfield/ringcohort/internal/lab/scenario"
)

func TestThinningKeepsTheReadThatShowedAnUnansweredWritesVersion(t *testing.T) {
	op := func(request uint64, class record.Class, outcome record.Outcome, checked, got uint64) record.Op {
		o := record.Op{Request: request, Phase: record.Traffic, Class: class, Outcome: outcome, Timeout: time.Second, Steps: []record.Step{{}}}
		if checked != 0 {
			o.Checks = []record.Check{{Version: checked}}
		}
		if got != 0 {
			o.Results = []record.Result{{Found: true, Version: got}}
		}
		return o
	}
	thinned := thin(&record.Record{Ops: []record.Op{
		op(1, record.Write, record.OK, 0, 10),
		op(2, record.Read, record.OK, 0, 10),
		op(3, record.Write, record.Unknown, 10, 0),
		op(4, record.Read, record.OK, 0, 20),
		op(5, record.Read, record.OK, 0, 20),
		op(6, record.Write, record.OK, 20, 30),
	}}, 6)
	var kept []uint64
	for _, o := range thinned.Ops {
		kept = append(kept, o.Request)
	}
	require.Equal(t, []uint64{1, 3, 4, 6}, kept)
}

func TestPruningKeepsTheHistoryOfAKeptPayment(t *testing.T) {
	s, err := scenario.Load("../../../../scenarios/ledger-collections.json", scenario.Overrides{Width: scenario.Narrow})
	require.NoError(t, err)
	payments := s.Streams[slices.IndexFunc(s.Streams, func(s scenario.Stream) bool { return s.History != "" })]
	account, history := record.Key{Data: uint8(s.DataIndex(payments.Data))}, record.Key{Data: uint8(s.DataIndex(payments.History))}
	keys := []record.KeyInfo{{Key: account, Sampled: true}, {Key: history}}
	r := &record.Record{Keys: slices.Clone(keys), Ops: []record.Op{
		{Phase: record.Traffic, Outcome: record.OK, Steps: []record.Step{{Key: account}, {Key: history}}, Results: make([]record.Result, 2)},
		{Phase: record.Final, Outcome: record.OK, Steps: []record.Step{{Key: history}}, Results: make([]record.Result, 1)},
	}}
	prune(&plan.Plan{Scenario: s}, r)
	require.Equal(t, keys, r.Keys)
	require.Len(t, r.Ops, 2, "its read-back shows whether the entry was saved")
}
