package courier_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/courier/couriertest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestAStreamOfEqualGetsSharesQueriesThatLeaveAfterEachBegan(t *testing.T) {
	w := warmWorld(t)
	get := func() *outcome {
		query := wire.Query{Ops: []wire.Op{{Kind: wire.OpGet}}}
		return w.track(func(done func(courier.Delivery)) *courier.Errand { return w.courier.Read(low, query, done) })
	}
	sent := func() map[wire.Hash]bool {
		queries := map[wire.Hash]bool{}
		for _, read := range couriertest.Only[*wire.Read](w.Host) {
			for i := range read.Queries {
				queries[read.Queries[i].Hash()] = true
			}
		}
		return queries
	}
	alone := get()
	w.Run(time.Second)
	var gets []*outcome
	var before []map[wire.Hash]bool
	for range 200 {
		before, gets = append(before, sent()), append(gets, get())
		w.Run(time.Millisecond)
	}
	w.Run(time.Second)
	require.Less(t, len(sent()), 50)
	for i, o := range gets {
		require.False(t, before[i][o.Answer.Query], "get %d has an answer that may be older than it", i)
		require.Less(t, o.took, alone.took*11/10)
	}
}
