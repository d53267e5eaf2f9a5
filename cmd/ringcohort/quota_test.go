package main

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/peer/peertest"
)

func TestALoweredQuotaBindsTheOldCard(test *testing.T) {
	test.Parallel()
	ring := peertest.Start(test, peertest.Config{})
	t := terminal{test, ring.Dir}
	t.council(ring)
	t.run("keygen app --out club.json")
	t.run("admit club.request.json --steward steward --quota 100MB")
	t.run("accept club.card.json --app club.json")
	t.run("device --app club.json --out phone.json")
	t.refused("admit club.request.json --steward steward --quota 250kB", "lower its quota with `ringcohort quota")
	t.refused("quota club 250kB --steward steward", "is not an app's id")
	t.refused("quota club.json 1,5GB --steward steward", "has a comma")
	t.refused("quota peers/00 1GB --steward steward", "names no app")

	require.Contains(t, t.run("quota club.card.json 250kB --steward steward"), "1 more must sign")
	require.Contains(t, t.run("quota app.json 1GB --steward steward"), "to 250 kB", "the unfinished draft is kept")
	require.Contains(t, t.run("sign checkpoint.json --steward bo"), "to 250 kB")
	t.run("checkpoint --steward cy")
	require.NotContains(t, t.run("sign checkpoint.json --steward bo"), "sets the quota")

	value := strings.Repeat("v", 100_000)
	t.run("put {g}1 %s --app club.json --timeout 30s", value)
	t.run("put {g}2 %s --app club.json --timeout 30s", value)
	for _, file := range []string{"club.json", "phone.json"} {
		t.refused(fmt.Sprintf("put {g}3 %s --app %s --timeout 30s", value, file), "quota")
	}
	t.refused("admit club.request.json --steward cy --quota 1GB", "a checkpoint has set this app's quota")

	var listed struct{ Apps []appRow }
	out, err := t.command("apps --steward steward --json").Output()
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(out, &listed))
	require.Len(t, listed.Apps, 2)
	require.EqualValues(t, 250_000, *listed.Apps[0].QuotaBytes)
	require.InDelta(t, 201_000, listed.Apps[0].UsedBytes, 1000)
	require.Zero(t, listed.Apps[1].UsedBytes)

	t.run("quota %s 0 --steward cy", listed.Apps[0].App)
	t.run("sign checkpoint.json --steward bo")
	t.run("put {g}3 %s --app phone.json --timeout 30s", value)
}
