package main

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/dev"
	"github.com/lanternfield/ringcohort/internal/jsonfile"
)

// The one peer moves. Only the app, which was told where to, has seen it since.
func TestNewFilesAreGivenLiveAddresses(test *testing.T) {
	test.Parallel()
	t, port := terminal{test, test.TempDir()}, freePorts(3)
	t.start(fmt.Sprint("dev --peers 1 --base-port ", port), "ready")()
	ring, err := jsonfile.Read[dev.Ring](filepath.Join(t.dir, ".ring", "ring.json"))
	require.NoError(t, err)
	moved := fmt.Sprint("127.0.0.1:", port+2)
	t.start(fmt.Sprintf("peer --home %s --listen %s --advertise %s", ring.Peers[0].Home, moved, moved), "peer started")
	t.run("put key value --timeout 30s --via %s", moved)

	t.run("device --out phone.json")
	t.run("put key other --timeout 30s --app phone.json")

	require.Contains(t, t.run("invite app club --steward .ring/steward --out club.json"), "peers that may have moved")
	t.run("invite app choir --steward .ring/steward --out choir.json --via %s", moved)
	t.run("put key value --timeout 30s --app choir.json")
}
