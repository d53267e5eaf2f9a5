package ringcohort_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/jsonfile"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
	"github.com/lanternfield/ringcohort/internal/ring"
)

func TestATrueClockKeepsNoTimes(t *testing.T) {
	t.Parallel()
	app, path := peertest.Start(t, peertest.Config{Depth: new(uint8(0))}).App, filepath.Join(t.TempDir(), "seen")
	run := func() {
		err, closeErr := runOnce(t, app, 30*time.Second, ringcohort.Remember(path))
		require.NoError(t, err)
		require.NoError(t, closeErr)
	}
	run()
	require.NoFileExists(t, path+".clocks")

	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	old := client.Sightings{Ring: app.Ring, Boot: string(bytes.TrimSpace(boot)), Arcs: map[string]client.Sighting{ring.Arc{}.String(): {Time: 1 << 50, Clock: 1 << 50}}}
	require.NoError(t, jsonfile.Write(path+".clocks", old, jsonfile.Public))
	run()
	now, err := jsonfile.Read[client.Sightings](path + ".clocks")
	require.NoError(t, err)
	require.Empty(t, now.Arcs)
}

func TestDamagedTimesDoNotKeepPeersFromBeingRemembered(t *testing.T) {
	t.Parallel()
	app, path := peertest.Start(t, peertest.Config{Depth: new(uint8(0))}).App, filepath.Join(t.TempDir(), "seen")
	require.NoError(t, os.WriteFile(path+".clocks", []byte(`{"ring":`), 0o600))
	err, closeErr := runOnce(t, app, 30*time.Second, ringcohort.Remember(path))
	require.NoError(t, err)
	require.FileExists(t, path)
	require.NoError(t, closeErr)
}
