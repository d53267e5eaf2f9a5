package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
)

// Every home goes back to a backup from before a handoff, which a routine checkpoint has named since.
func TestAnArcWhoseHomesGoBackBehindItsAnchorIsRecovered(test *testing.T) {
	test.Parallel()
	if openbug.Fails(test, "CR19", "checkpoint --reanchor --accept-loss") {
		return
	}
	ring := peertest.Start(test, peertest.Config{Depth: new(uint8(0))})
	t := governed{terminal{test, ring.Dir}, ring}
	const app = " --app app.json --remember off --timeout 30s"
	t.run("put k old" + app)
	var homes []string
	for _, p := range t.Peers {
		homes = append(homes, p.Home)
	}
	next := ageRing(t.terminal, t.Founding, homes, 60)[0] // old enough for a checkpoint to name it, at any time of day
	t.whileStopped(4, func(home string) {
		t.onHome(home, backUpHome)
		holdCohort(t.terminal, home, next)
	})
	t.run("put k lost" + app)
	require.Contains(t, t.run("checkpoint --steward steward"), "1 with new cohorts")
	t.whileStopped(4, t.script(restoreHome))

	const recovery = "recover * --accept-loss --steward steward --timeout 2s"
	if said, recovered := t.try(recovery); !recovered {
		t.Log(said)
		t.run("checkpoint --reanchor --accept-loss --steward steward --timeout 2s")
		t.run(recovery)
	}
	require.Equal(t, "old\n", t.run("get k"+app))
}
