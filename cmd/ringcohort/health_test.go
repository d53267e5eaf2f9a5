package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/atlas"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/peer"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestHealthFollowsARingDown(test *testing.T) {
	test.Parallel()
	ring := peertest.Start(test, peertest.Config{})
	t := terminal{test, ring.Dir}
	metrics := fmt.Sprint("127.0.0.1:", freePorts(1))
	t.start("health --steward steward --timeout 2s --metrics "+metrics, "ready")
	t.refused("health --steward steward --timeout 0s", "must be positive")
	await := func(state string, exit int) (report healthReport) {
		require.Eventually(t, func() bool {
			cmd := t.command("health --steward steward --json --timeout 2s")
			out, _ := cmd.Output()
			report = healthReport{}
			return json.Unmarshal(out, &report) == nil && *report.counts()[state] == 2 && cmd.ProcessState.ExitCode() == exit
		}, time.Minute, 100*time.Millisecond, state)
		require.Eventually(t, func() bool {
			response, err := http.Get("http://" + metrics + "/metrics")
			if err != nil {
				return false
			}
			defer response.Body.Close()
			body, _ := io.ReadAll(response.Body)
			return strings.Contains(string(body), fmt.Sprintf("ringcohort_ring_arcs{state=%q} 2", state))
		}, time.Minute, 100*time.Millisecond, state)
		return report
	}
	report := await("healthy", 0)
	require.Equal(t, 4, report.Peers)
	require.Equal(t, map[uint32]float64{lineage.Rules: 1}, report.Releases)
	require.NoError(t, ring.Stop(0))
	require.Equal(t, 1, await("at_risk", 0).PeersDown)
	require.Contains(t, t.run("health --steward steward"), "add peers")
	require.NoError(t, ring.Stop(1))
	await("out", 75)
	t.refused("health --steward steward", "arc 1*: out: 2 of 4 voters are up, and 3 must be")
	require.NoError(t, ring.Stop(2))
	require.NoError(t, ring.Stop(3))
	await("silent", 75)
	t.refused("apps --steward steward --timeout 1s", "the ring does not answer")
}

func TestHealthGivesTheAgeOfTheOldestAnchor(t *testing.T) {
	charter := &wire.Charter{Issued: wire.TimeOf(time.Now()), Anchors: []wire.Anchor{{}}}
	identity.SetRenewed(charter, []wire.Time{charter.Issued.Add(-100 * time.Hour)})
	report := newHealthReport(&atlas.Overview{}, charter)
	require.InDelta(t, 100*3600, report.OldestAnchorAgeS-report.CheckpointAgeS, 60)
}

// All four voters run and hear each other, but two have nothing to vote with.
func TestAnArcWhoseRunningVotersCannotServeIsOut(test *testing.T) {
	t := governFromLastSeat(test, 4)
	t.writes("app.json")
	require.NoError(t, errors.Join(t.Stop(2), t.Stop(3)))
	for _, i := range []int{2, 3} {
		require.NoError(t, errors.Join(os.RemoveAll(filepath.Join(t.Peers[i].Home, "data")), t.Restart(i)))
	}
	require.Eventually(t, func() bool {
		return !slices.ContainsFunc(t.Running, func(p *peer.Peer) bool { return len(p.Status().Arcs) == 0 })
	}, time.Minute, 50*time.Millisecond)

	t.refused("health --steward steward --timeout 3s", "arc *: out")
	require.Contains(t, t.run("recover --all --steward steward --timeout 3s"), "every saved write is kept")
	require.Contains(t, t.run("get k --app app.json --timeout 30s"), "v")
}
