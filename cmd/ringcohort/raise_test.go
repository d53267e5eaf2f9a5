package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/peer/peertest"
)

func TestACouncilRaisesTheRingsSettingsAndNeverLowersThem(test *testing.T) {
	test.Parallel()
	ring := peertest.Start(test, peertest.Config{Standbys: 2})
	t := terminal{test, ring.Dir}
	t.council(ring)
	t.refused("raise --steward steward", "give --standbys")
	t.refused("raise --standbys 1 --steward steward", "the ring has 2 standbys")
	t.refused("raise --standbys 200 --steward steward", "at most")

	require.Contains(t, t.run("raise --standbys 13 --steward steward"), "1 more must sign")
	require.Contains(t, t.run("raise --arc-peers 640 --steward steward"), "includes the unfinished one")
	require.Contains(t, t.run("sign checkpoint.json --steward bo"), "to 13 standbys, and arcs of up to 640 peers")
	t.run("checkpoint --steward cy")
	require.NotContains(t, t.run("sign checkpoint.json --steward bo"), "raises")
	t.refused("raise --arc-peers 64 --steward cy", "the ring has 13 standbys, and arcs of up to 640 peers")
}
