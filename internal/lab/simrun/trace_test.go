package simrun_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/lab/report"
	"github.com/lanternfield/ringcohort/internal/lab/scenario"
	"github.com/lanternfield/ringcohort/internal/lab/simrun"
)

const hindered = `{
	"seed": %d, "peers": 8, "warmup": %q, "duration": "10s", "drain": "1s", "ring": {"voters": 7, "standbys": 0},
	"link": {"rtt": "20ms"}, "classes": [{"name": "home", "share": 1, %s}],
	"data": [{"name": "m", "kind": "value", "keys_per_peer": 5, "bytes": ["900B", "900B"], "preload": true}],
	"streams": [{"op": "put", "data": "m", "per_peer": 0.2}]}`

const deepSlowLine = `"link": {"rtt": "4ms", "up_mbit": 1, "down_mbit": 100, "queue": "2s"}`

func hinderedBy(t *testing.T, class string, seed int, warmup string) *scenario.Scenario {
	s, err := scenario.Parse(fmt.Appendf(nil, hindered, seed, warmup, class), scenario.Overrides{Width: scenario.Narrow})
	require.NoError(t, err)
	return s
}

func TestAnArcOnSlowLinesWithDeepBuffersGetsOverABurst(t *testing.T) {
	t.Parallel()
	if openbug.Fails(t, "R233", "no write was answered") {
		return
	}
	for seed := 1; seed <= 32; seed++ {
		_, result := simulateWith(t, hinderedBy(t, deepSlowLine, seed, "6s"), simrun.Options{Workers: 1, Trace: true})
		require.NotZero(t, len(result.Splits), "no write was answered on seed %d", seed)
	}
}

func TestATraceNamesWhatSlowsWrites(t *testing.T) {
	for cause, class := range map[string]string{
		"sync":   `"sync": "150ms"`,
		"flight": `"link": {"rtt": "300ms"}`,
		"uplink": deepSlowLine,
	} {
		for seed := 1; seed <= 4; seed++ {
			t.Run(fmt.Sprint(cause, seed), func(t *testing.T) {
				t.Parallel()
				s := hinderedBy(t, class, seed, "40s") // a quicker preload can stop the arc, as the test above shows
				plain, _ := simulate(t, s, 1)
				traced, result := simulateWith(t, s, simrun.Options{Workers: 2, Trace: true})
				require.Equal(t, plain.Ring.Fingerprint(), traced.Ring.Fingerprint())
				judged, err := report.New(result)
				require.NoError(t, err)
				require.NotNil(t, judged.Windows["all"].Slowest)
				slowest, total := judged.Windows["all"].Slowest.Write, 0.0
				for _, ms := range slowest.ByCause {
					total += ms
				}
				require.InDelta(t, slowest.MeanMs, total, 1e-6)
				require.Greater(t, slowest.ByCause[cause], total/2, "%v", slowest)
			})
		}
	}
}
