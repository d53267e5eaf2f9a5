package simrun_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/check"
	"github.com/lanternfield/ringcohort/internal/lab/plan"
	"github.com/lanternfield/ringcohort/internal/lab/record"
	"github.com/lanternfield/ringcohort/internal/lab/scenario"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simrun"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// calmRing has no faults, no limit on links, and about one write a second.
const calmRing = `{
	"peers": 7, "warmup": "5s", "duration": "330s", "drain": "6s", "ring": {"voters": 7},
	"link": {"rtt": "80ms"},
	"data": [{"name": "m", "kind": "value", "min_keys": 8}],
	"streams": [{"op": "put", "data": "m", "per_peer": 0.15}, {"op": "get", "data": "m", "per_peer": 0.15}]}`

// Every peer is up and connected, and yet no request is served for five minutes. The filter stands
// for any fault of the product's that does that: the plan knows nothing of it.
func TestTheCheckerFailsARingThatIsWellAndServesNothing(t *testing.T) {
	t.Parallel()
	s, err := scenario.Parse([]byte(calmRing), scenario.Overrides{Width: scenario.Narrow})
	require.NoError(t, err)
	p, err := plan.New(s)
	require.NoError(t, err)
	run, err := simrun.New(p, simrun.Options{Workers: 1})
	require.NoError(t, err)
	run.Ring.Filter(func(_, _ *sim.Host, m wire.Message) bool {
		switch m.(type) {
		case *wire.Submit, *wire.Read:
			now := run.Ring.Elapsed()
			return now < 15*time.Second || now > 315*time.Second
		}
		return true
	})
	result := run.Finish()
	unanswered := 0
	for _, op := range result.Ops {
		if op.Outcome == record.Unavailable || op.Outcome == record.Unknown {
			unanswered++
		}
	}
	require.Greater(t, unanswered, len(result.Ops)*3/4, "the set-up must stop the ring")

	verdict, err := check.Run(result)
	require.NoError(t, err)
	require.True(t, slices.ContainsFunc(verdict.Promises, func(p check.Promise) bool { return p.Name == "serves" && p.Status == check.Broken }),
		"%d of %d requests got no answer, and serves held", unanswered, len(result.Ops))
}
