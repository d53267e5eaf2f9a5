package report

import (
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/plan"
	"github.com/lanternfield/ringcohort/internal/lab/record"
	"github.com/lanternfield/ringcohort/internal/lab/scenario"
)

const small = `{
	"name": "<b>small</b>", "peers": 4, "duration": "10s",
	"data": [{"name": "m", "kind": "value"}], "streams": [{"op": "get", "data": "m", "per_peer": 1}],
	"faults": [{"at": "5s", "kind": "kill", "count": 1}],
	"windows": [{"name": "calm", "from": "0s", "to": "5s"}, {"name": "storm", "from": "5s", "to": "10s"}]}`

func newRecorder(t *testing.T, runner string) *record.Recorder {
	s, err := scenario.Parse([]byte(small), scenario.Overrides{Width: scenario.Narrow})
	require.NoError(t, err)
	p, err := plan.New(s)
	require.NoError(t, err)
	recorder := record.NewRecorder(p, runner)
	for i := range p.Members {
		recorder.Peer(record.Peer{Index: i})
	}
	return recorder
}

func publish(t *testing.T, result *record.Record) (report map[string]any, page string, verdict error) {
	dir := t.TempDir()
	verdict = Publish(result, dir, io.Discard)
	data, err := os.ReadFile(filepath.Join(dir, "report.json"))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(data, &report))
	data, err = os.ReadFile(filepath.Join(dir, "report.html"))
	require.NoError(t, err)
	return report, string(data), verdict
}

func dig(t *testing.T, value any, path ...string) any {
	for _, name := range path {
		require.Contains(t, value, name)
		value = value.(map[string]any)[name]
	}
	return value
}

func TestWaitsRunFromWhenDueAndUnansweredIsInfinite(t *testing.T) {
	recorder := newRecorder(t, "sim")
	offer := func(n int, class record.Class, due, wait time.Duration, outcome record.Outcome, cold bool) {
		for range n {
			recorder.Op(&record.Op{Phase: record.Traffic, Class: class, Due: due, Start: due + wait/2, End: due + wait, Outcome: outcome, Cold: cold}, false)
		}
	}
	offer(98, record.Write, time.Second, 10*time.Millisecond, record.OK, false)
	offer(1, record.Transfer, 4*time.Second, 2*time.Second, record.CheckFailed, false)
	offer(1, record.Write, time.Second, time.Millisecond, record.Unavailable, false)
	offer(50, record.Write, time.Second, time.Millisecond, record.Abandoned, false)
	offer(7, record.Write, time.Second, time.Second, record.OK, true)
	offer(3, record.Read, 5*time.Second, time.Millisecond, record.OK, false)

	report, page, verdict := publish(t, recorder.Finish())
	require.NoError(t, verdict)
	for name, want := range map[string]float64{"offered": 100, "answered": 99, "p50_ms": 10, "p99_ms": 2000, "p999_ms": 1e308} {
		require.Equal(t, want, dig(t, report, "windows", "calm", "write", name), name)
	}
	require.EqualValues(t, 1, dig(t, report, "windows", "calm", "transfer", "offered"))
	require.EqualValues(t, 7, dig(t, report, "windows", "calm", "cold", "write", "offered"))
	require.EqualValues(t, 107, dig(t, report, "windows", "calm", "all", "write", "offered"))
	require.EqualValues(t, 106, dig(t, report, "windows", "calm", "streams", "get m", "answered"))
	require.EqualValues(t, 0, dig(t, report, "windows", "calm", "read", "offered"))
	require.EqualValues(t, 3, dig(t, report, "windows", "storm", "read", "answered"))
	for _, name := range []string{"settle_s", "max_cohort_changes_after_churn", "max_cohort_changes", "stored_bytes", "moved_bytes", "bounced_bytes"} {
		dig(t, report, name)
	}
	require.NotContains(t, report, "cpu_ms_per_peer_s")
	require.EqualValues(t, 0, dig(t, report, "promises", "linearizable", "checked"))

	require.Contains(t, page, "kill: 1")
	for _, unwanted := range []string{"<b>small", "NaN", "Inf ", "ZgotmplZ", "src=", "href=", "<script"} {
		require.NotContains(t, page, unwanted)
	}
}

func TestABrokenPromiseIsAnErrorAndIsStillReported(t *testing.T) {
	recorder := newRecorder(t, "sim")
	recorder.Problem("peer3 exited")
	report, page, verdict := publish(t, recorder.Finish())
	require.ErrorContains(t, verdict, "no_crashes is broken")
	require.EqualValues(t, 1, dig(t, report, "promises", "no_crashes", "violations"))
	require.Contains(t, page, "peer3 exited")
}

func TestCostsLeaveOutRestarts(t *testing.T) {
	recorder := newRecorder(t, "run")
	for i, cpu := range []time.Duration{500, 520, 540, 300, 320} {
		recorder.Sample(record.Sample{At: time.Duration(i) * time.Second, Run: 1 + i/3, CPU: cpu * time.Millisecond, MemoryBytes: 30 << 20})
	}
	result := recorder.Finish()
	result.ClientCPU = 3 * time.Second
	report, _, _ := publish(t, result)
	require.EqualValues(t, 300, report["client_cpu_ms_per_s"])
	require.InDelta(t, 20, report["cpu_ms_per_peer_s"], 1e-9)
	require.EqualValues(t, 30, report["memory_mib_per_peer"])
}

func TestBytesAreSplitByKindAndByClass(t *testing.T) {
	recorder := newRecorder(t, "sim")
	for second := range uint64(6) {
		at := time.Duration(second) * time.Second
		recorder.Sent(at, map[string]uint64{"Proposal": 7 + 3000*second, "overhead": 1000 * second})
		for peer, role := range []string{"coordinator", "standby"} {
			recorder.Sample(record.Sample{
				At: at, Peer: peer, SentBytes: 1 + second*uint64(3000-2000*peer), ReceivedBytes: 500 * second,
				Arcs: []record.Holding{{Role: role, Bytes: 10}},
			})
		}
	}
	result := recorder.Finish()
	result.Scenario.Link.UpMbit = 0.08
	report, _, _ := publish(t, result)
	calm := dig(t, report, "windows", "calm")
	require.Equal(t, map[string]any{
		"sent_bytes_per_s": 2000.0, "copy_bytes_per_s": 0.0, "bytes_per_s_by_kind": map[string]any{"Proposal": 1500.0, "overhead": 500.0},
	}, dig(t, calm, "costs"))
	require.Equal(t, map[string]any{
		"sent_bytes_per_s": 2000.0, "received_bytes_per_s": 500.0, "vote_share": 1.0, "stored_share": 1.0,
	}, dig(t, calm, "classes", "server"))
	require.InDelta(t, 0.3, dig(t, calm, "busiest_uplink_share"), 1e-9)
}
