package simrun_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/check"
	"github.com/lanternfield/ringcohort/internal/lab/scenario"
)

// outgrown splits its arcs before the founders can hand any on, so that most end up far beyond the
// neighbours of the peers that hold them.
const outgrown = `{
	"seed": 1, "peers": 4, "warmup": "4s", "duration": "80s", "drain": "2s",
	"link": {"rtt": "80ms", "jitter": "10ms", "loss": 0.01},
	"classes": [{"name": "home", "share": 0.55}, {"name": "phone", "share": 0.45, "nat": true}],
	"apps": {"min": 1},
	"data": [{"name": "m", "kind": "value", "keys_per_peer": 20, "preload": true}],
	"streams": [{"op": "cas", "data": "m", "per_peer": 0.25}],
	"faults": [{"at": "0s", "kind": "join", "count": 396, "over": "8s"}]}`

func TestArcsReachPeersThatTheFoundersDoNotKnow(t *testing.T) {
	t.Parallel()
	s, err := scenario.Parse([]byte(outgrown), scenario.Overrides{Width: scenario.Narrow})
	require.NoError(t, err)
	_, result := simulate(t, s, 2)
	verdict, err := check.Run(result)
	require.NoError(t, err)
	assertPromises(t, verdict, "settles", "no_bouncing", "cohort_changes", "saved_writes")
	// Arcs go straight to their nearest peers, so there are no more copies than places.
	copies := verdict.Promises[slices.IndexFunc(verdict.Promises, func(p check.Promise) bool { return p.Name == "no_bouncing" })].Checked
	require.LessOrEqual(t, copies, 26*verdict.Placement.Arcs)
}
