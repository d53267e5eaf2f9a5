package simrun_test

import (
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/plan"
	"github.com/lanternfield/ringcohort/internal/lab/record"
	"github.com/lanternfield/ringcohort/internal/lab/scenario"
	"github.com/lanternfield/ringcohort/internal/lab/simrun"
)

// small has most kinds of fault, with never more than one of its 7 voters struck at once.
const small = `{
	"peers": 16, "warmup": "8s", "duration": "20s", "drain": "6s",
	"ring": {"voters": 7, "standbys": 2, "arc_peers": 8},
	"link": {"rtt": "80ms", "jitter": "10ms", "loss": 0.01},
	"classes": [{"name": "home", "share": 0.7}, {"name": "phone", "share": 0.3, "nat": true}],
	"apps": {"min": 2},
	"data": [{"name": "m", "kind": "value", "keys_per_peer": 1},
	         {"name": "a", "kind": "counter", "keys_per_peer": 1, "preload": true, "balance": 20}],
	"streams": [{"op": "get", "data": "m", "per_peer": 0.5, "cold": 0.1},
	            {"op": "cas", "data": "m", "per_peer": 0.2},
	            {"op": "transfer", "data": "a", "per_peer": 0.3, "resend": 0.2, "abandon": 0.1}],
	"faults": [{"at": "1s", "kind": "power_loss", "count": 1, "for": "2s", "disk": "old"},
	           {"at": "5s", "kind": "freeze", "count": 1, "for": "2s"},
	           {"at": "8s", "kind": "isolate", "count": 1, "for": "2s"},
	           {"at": "12s", "kind": "move", "count": 1, "for": "1s"},
	           {"at": "15s", "kind": "stop", "count": 1, "for": "4s"},
	           {"at": "15s", "kind": "join", "count": 1}]}`

func simulate(t testing.TB, s *scenario.Scenario, workers int) (*simrun.Run, *record.Record) {
	return simulateWith(t, s, simrun.Options{Workers: workers})
}

func simulateWith(t testing.TB, s *scenario.Scenario, options simrun.Options) (*simrun.Run, *record.Record) {
	p, err := plan.New(s)
	require.NoError(t, err)
	run, err := simrun.New(p, options)
	require.NoError(t, err)
	return run, run.Finish()
}

func TestARunReplaysAndKeepsItsMoney(t *testing.T) {
	s, err := scenario.Parse([]byte(small), scenario.Overrides{Width: scenario.Narrow})
	require.NoError(t, err)
	serial, want := simulate(t, s, 1)
	parallel, got := simulate(t, s, 3)
	require.Equal(t, serial.Ring.Fingerprint(), parallel.Ring.Fingerprint())
	require.Equal(t, want, got)
	require.Empty(t, got.Problems)

	var money int64
	for _, op := range got.Ops {
		require.NotEqual(t, record.InvalidReceipt, op.Proof, op.Message)
		if op.Phase == record.Final && op.Outcome == record.OK {
			money += op.Results[0].Number
		}
	}
	require.EqualValues(t, 16*20, money)

	path := filepath.Join(t.TempDir(), record.FileName)
	require.NoError(t, got.Save(path))
	loaded, err := record.Load(path)
	require.NoError(t, err)
	require.Equal(t, got.Scenario, loaded.Scenario)
	require.Equal(t, got.Ops, loaded.Ops)
	require.Equal(t, got.Seconds, loaded.Seconds)
	require.Equal(t, got.Events, loaded.Events)
}

func BenchmarkPeakWithAThousandPeers(b *testing.B) {
	s, err := scenario.Load("../../../scenarios/peak.json", scenario.Overrides{Width: scenario.Narrow, Peers: new(1000)})
	require.NoError(b, err)
	for b.Loop() {
		run, _ := simulate(b, s, runtime.GOMAXPROCS(0))
		var memory runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&memory)
		b.ReportMetric(float64(memory.HeapAlloc)/float64(s.Peers)/1024, "KiB/peer")
		b.ReportMetric(float64(run.Ring.Events()), "events")
	}
}
