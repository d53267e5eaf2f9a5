package simrun_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/check"
	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/lab/scenario"
	"github.com/lanternfield/ringcohort/internal/lab/simrun"
)

// busyCut is the peak's load from many small apps, as on a large ring, through a 30% cut.
const busyCut = `{
	"seed": 1, "peers": 320, "warmup": "16s", "duration": "42s", "drain": "6s",
	"ring": {"arc_peers": 32},
	"link": {"rtt": "80ms", "jitter": "10ms", "loss": 0.01},
	"classes": [{"name": "home", "share": 0.55}, {"name": "phone", "share": 0.45, "nat": true}],
	"apps": {"min": 48},
	"data": [
		{"name": "member", "kind": "value", "keys_per_peer": 5, "bytes": ["500B", "2KB"], "preload": true},
		{"name": "account", "kind": "counter", "keys_per_peer": 5, "preload": true, "balance": 10000}],
	"streams": [
		{"op": "get", "data": "member", "per_peer": 2.4},
		{"op": "get", "data": "account", "per_peer": 0.6},
		{"op": "cas", "data": "member", "per_peer": 0.44},
		{"op": "transfer", "data": "account", "per_peer": 0.19}],
	"faults": [{"at": "4s", "kind": "partition", "share": 0.3, "for": "20s"}]}`

func TestACutDoesNotOverloadARingWithLittleCPUToSpare(t *testing.T) {
	t.Parallel()
	s, err := scenario.Parse([]byte(busyCut), scenario.Overrides{Width: scenario.Narrow})
	require.NoError(t, err)
	run, result := simulateWith(t, s, simrun.Options{Workers: 2, Cores: 15})
	verdict, err := check.Run(result)
	require.NoError(t, err)
	assertPromises(t, verdict, "linearizable", "saved_writes", "no_stuck_keys", "no_minority_answers")
	cut := verdict.Cuts[0]
	t.Logf("%+v, with %v of CPU", cut, run.Ring.CPU())
	require.GreaterOrEqual(t, float64(cut.Answered), 0.95*float64(cut.Servable))
	require.LessOrEqual(t, cut.RecoveredS, 10.0)
}

// With eight cores it keeps every promise. With one it need not answer all, but each arc should answer something.
func TestARingWithFarTooLittleCPUAnswersWhatItCan(t *testing.T) {
	t.Parallel()
	if openbug.Fails(t, "J24", "serves is broken") {
		return
	}
	s, err := scenario.Parse([]byte(`{
		"seed": 1, "peers": 40, "warmup": "16s", "duration": "10s", "apps": {"min": 8},`+homeClasses+`
		"data": [{"name": "m", "kind": "value", "keys_per_peer": 10, "preload": true},
		         {"name": "a", "kind": "counter", "keys_per_peer": 5, "preload": true, "balance": 10000}],
		"streams": [{"op": "get", "data": "m", "per_peer": 3, "zipf": 0.99}, {"op": "cas", "data": "m", "per_peer": 0.4, "zipf": 0.99},
		            {"op": "transfer", "data": "a", "per_peer": 0.2, "zipf": 0.99}]}`), scenario.Overrides{Width: scenario.Narrow})
	require.NoError(t, err)
	_, result := simulateWith(t, s, simrun.Options{Workers: 1, Cores: 1})
	verdict, err := check.Run(result)
	require.NoError(t, err)
	unbroken(t, "serves")(verdict)
}
