package main

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/node"
	"github.com/lanternfield/ringcohort/internal/peer"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
)

func TestStatusHealthAndTheMetricsShowAnArcsWrites(test *testing.T) {
	test.Parallel()
	firstPort := freePorts(4)
	metricsOf := func(i int) string { return fmt.Sprint("127.0.0.1:", firstPort+i) }
	ring := peertest.Start(test, peertest.Config{Tune: func(i int, options *peer.Options) { options.Metrics = metricsOf(i) }})
	t := terminal{test, ring.Dir}
	var report healthReport
	require.Eventually(t, func() bool { // a coordinator that takes over has timed nothing
		t.run("put ada Ada --app app.json --timeout 30s")
		out, _ := t.command("health --steward steward --json").Output()
		return json.Unmarshal(out, &report) == nil && len(report.Slowest) > 0
	}, time.Minute, 100*time.Millisecond)
	arc := report.Slowest[0]
	require.Positive(t, arc.Load.WritesPerS)
	require.Positive(t, arc.Load.RoundsMs)

	var statuses, metrics string
	for i, p := range ring.Peers {
		statuses += t.run("status --home %s", p.Home)
		status := t.status(p.Home)
		require.Greater(t, status.DiskBytes, status.StoredBytes)
		response, err := http.Get("http://" + metricsOf(i) + "/metrics")
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		metrics += string(body)
	}
	name := strings.ReplaceAll(arc.Arc, "*", `\*`)
	require.Regexp(t, `(?m)^`+name+` +[\d.]+ +[\d.]+ +\d+ +\d+ `, statuses, "its coordinator has its waits")
	require.Regexp(t, `ringcohort_arc_wait_seconds_count\{arc="`+name+`"\} [1-9]`, metrics)
}

func TestAMonthIsReckonedWithoutCopies(t *testing.T) {
	status := &node.Status{UptimeS: 86_400, CPUS: 1_728, DiskBytes: 190e6, SentBytes: 3e9, ReceivedBytes: 6e9, HandoffBytesIn: 4e9, HandoffBytesOut: 1e9, WrittenBytes: 5e9}
	var out strings.Builder
	printCosts(&out, status)
	for _, want := range []string{"190 MB", "2.0% of a core", "120 GB of traffic", "30 GB written"} {
		require.Contains(t, out.String(), want)
	}
	status.UptimeS = 5
	out.Reset()
	printCosts(&out, status)
	require.Contains(t, out.String(), "not known")
}
