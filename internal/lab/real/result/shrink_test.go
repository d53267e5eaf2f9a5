package result

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/record"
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
