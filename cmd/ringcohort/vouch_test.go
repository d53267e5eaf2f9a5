package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/peer/peertest"
)

func TestEverySignerIsShownARoomOnce(test *testing.T) {
	test.Parallel()
	ring := peertest.Start(test, peertest.Config{})
	t := terminal{test, ring.Dir}
	t.council(ring)
	t.refused("room 2* 4GB --steward steward", "arc")
	for _, size := range [][2]string{{"4GB", "4.0 GB"}, {"0", "0 B"}} {
		require.Contains(t, t.run("room 01* %s --steward steward", size[0]), "1 more must sign")
		require.Contains(t, t.run("sign checkpoint.json --steward bo"), "vouches for "+size[1]+" in arc 01*")
		t.run("checkpoint --steward cy")
		require.NotContains(t, t.run("sign checkpoint.json --steward bo"), "vouches")
	}
}

func TestABackupDeviceExportsAndCannotWrite(test *testing.T) {
	test.Parallel()
	t := terminal{test, peertest.Start(test, peertest.Config{}).Dir}
	t.run("put k saved --app app.json --timeout 30s")
	t.refused("device --app app.json --out backup.json --backup --group g", "can't be used together")
	t.run("device --app app.json --out backup.json --backup")
	require.Contains(t, t.run("export --app backup.json --timeout 30s"), "saved")
	t.refused("put k other --app backup.json", "may only read")
}
