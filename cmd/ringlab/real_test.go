//go:build linux

package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/record"
)

// asRinglab makes the test binary be ringlab.
const asRinglab = "RINGLAB_TEST"

func TestMain(m *testing.M) {
	if os.Getenv(asRinglab) != "" {
		main()
		return
	}
	os.Exit(m.Run())
}

type launched struct {
	*exec.Cmd
	output bytes.Buffer
}

func launch(t *testing.T, args ...string) *launched {
	l := &launched{Cmd: exec.CommandContext(t.Context(), os.Args[0], args...)}
	l.Env, l.Stdout, l.Stderr = append(os.Environ(), asRinglab+"=1"), &l.output, &l.output
	require.NoError(t, l.Start())
	return l
}

func (l *launched) succeeds(t *testing.T) {
	err := l.Wait()
	require.NoError(t, err, l.output.String())
}

func (l *launched) fails(t *testing.T, saying string) {
	require.Error(t, l.Wait())
	require.Contains(t, l.output.String(), saying)
}

func childrenOf(pid int) (children []string) {
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", pid))
	for _, list := range lists {
		text, _ := os.ReadFile(list)
		children = append(children, strings.Fields(string(text))...)
	}
	return children
}

// stateOf gives the kernel's letter for a process, or nothing if it is gone.
func stateOf(pid string) string {
	stat, _ := os.ReadFile("/proc/" + pid + "/stat")
	_, rest, _ := strings.Cut(string(stat), ") ")
	state, _, _ := strings.Cut(rest, " ")
	return state
}

func alive(pid string) bool { return !slices.Contains([]string{"", "Z"}, stateOf(pid)) }

const spreadScenario = `{"peers": 9, "ring": {"voters": 7, "standbys": 2, "arc_peers": 16}, "warmup": "4s", "duration": "9s", "drain": "1s",
	"apps": {"min": 2}, "record": {"max_ops": 150},
	"data": [
		{"name": "member", "kind": "value", "min_keys": 20, "preload": true},
		{"name": "account", "kind": "counter", "min_keys": 6, "preload": true, "balance": 1000},
		{"name": "list", "kind": "list"}],
	"streams": [
		{"op": "get", "data": "member", "per_peer": 2, "zipf": 0.99},
		{"op": "cas", "data": "member", "per_peer": 0.5, "zipf": 0.99},
		{"op": "transfer", "data": "account", "per_peer": 0.5},
		{"op": "append", "data": "list", "per_peer": 0.5}],
	"faults": [{"at": "1s", "kind": "freeze", "share": 1, "for": "3s"}]}`

func TestSpreadRunSurvivesTheKillingOfAHost(t *testing.T) {
	dir, pid := t.TempDir(), os.Getpid()
	path := filepath.Join(dir, "spread.json")
	require.NoError(t, os.WriteFile(path, []byte(spreadScenario), 0o644))
	// Addresses of this process's own let several copies of the test share a machine.
	hosts := fmt.Sprintf("127.%[1]d.%[2]d.1,127.%[1]d.%[2]d.2,127.%[1]d.%[2]d.3", 1+pid/256%250, pid%256)
	start := time.Now().Add(5 * time.Second).Truncate(time.Second)
	host := func(index int) *launched {
		return launch(t, "host", path, "--hosts", hosts, "--index", fmt.Sprint(index), "--start", fmt.Sprint(start.Unix()),
			"--base-port", "15000", "--client-rate", "10", "--linger", "3s", "--nice", "0", "--result-size", "1KB",
			"--data", filepath.Join(dir, "data"), "--out", filepath.Join(dir, "out", fmt.Sprint(index)))
	}
	running := []*launched{host(0), host(1), host(2)}

	var children []string
	require.Eventually(t, func() bool {
		children = childrenOf(running[2].Process.Pid)
		return len(children) == 3 && !slices.ContainsFunc(children, func(pid string) bool { return stateOf(pid) != "T" })
	}, time.Minute, 10*time.Millisecond, "its peers are frozen")
	require.NoError(t, running[2].Process.Kill())
	require.Error(t, running[2].Wait())
	for _, child := range children {
		require.Eventually(t, func() bool { return !alive(child) }, 10*time.Second, 10*time.Millisecond)
	}
	running[2] = host(2)
	for _, l := range running {
		l.succeeds(t)
	}

	out := filepath.Join(dir, "merged")
	merge := func(args ...string) *launched { return launch(t, append([]string{"merge", "--out", out}, args...)...) }
	results := filepath.Join(dir, "out")
	merge(results).fails(t, "host 2 was restarted")
	merge(filepath.Join(results, "0"), filepath.Join(results, "1")).fails(t, "1 OF 3 HOSTS ARE MISSING: [2]")
	merge(results, filepath.Join(results, "1")).fails(t, "both from host 1")
	merge(results, "--outside", "power_loss:2").succeeds(t)

	var report struct {
		Promises map[string]struct{ Status string }
		Memory   float64 `json:"memory_mib_per_peer"`
		Windows  map[string]struct {
			Costs   struct{ Connections float64 }
			Lookups struct{ Hops struct{ Max int } }
		}
	}
	text, err := os.ReadFile(filepath.Join(out, "report.json"))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(text, &report))
	for _, promise := range []string{"linearizable", "saved_writes", "money_conserved", "no_stuck_keys"} {
		require.Equal(t, "held", report.Promises[promise].Status, promise)
	}
	require.Positive(t, report.Memory)
	require.Positive(t, report.Windows["all"].Costs.Connections)
	require.Positive(t, report.Windows["all"].Lookups.Hops.Max)

	merged, err := record.Load(filepath.Join(out, record.FileName))
	require.NoError(t, err)
	for host := range 3 {
		require.True(t, slices.ContainsFunc(merged.Spent.Hosts, func(h record.HostSpent) bool { return h.Host == host && h.ClientCPU > 0 }), host)
	}
	require.True(t, slices.ContainsFunc(merged.Spent.Peers, func(p record.PeerSpent) bool { return p.Host == 1 && p.CPU > 0 && p.Packets > 0 }))
	resumed := map[int]bool{}
	for _, sample := range merged.Samples {
		if sample.At > 5*time.Second && sample.Peer%3 == 2 {
			resumed[sample.Peer] = true
		}
	}
	require.Len(t, resumed, 3)
}

func TestRealCommandsRefuseBadArguments(t *testing.T) {
	dir := t.TempDir()
	host := func(args ...string) *launched {
		return launch(t, append([]string{"host", "../../scenarios/peak.json", "--data", dir, "--out", dir}, args...)...)
	}
	host("--hosts", "127.0.0.1", "--index", "1", "--start", "1").fails(t, "--index must be from 0 to 0")
	host("--hosts", "127.0.0.1,127.0.0.1", "--index", "0", "--start", "1").fails(t, "each host once")
	host("--hosts", "127.0.0.1", "--index", "0", "--start", "1", "--base-port", "16380").fails(t, "below 16384")
	host("--hosts", "127.0.0.1", "--index", "0", "--start", "1").fails(t, "nothing to resume")
	host("--hosts", "127.0.0.1", "--index", "0", "--start", "soon").fails(t, "not a time")
	host("--hosts", "127.0.0.1", "--index", "0", "--start", "1", "--profile", "never").fails(t, "one of the scenario's windows")
	launch(t, "merge", dir, "--out", dir).fails(t, "no *.result files")
	launch(t, "load", "--app", filepath.Join(dir, "absent.json")).fails(t, "cannot read the app file")
}
