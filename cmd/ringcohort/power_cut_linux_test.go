package main

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/peer/peertest"
	"github.com/lanternfield/ringcohort/internal/store"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// wideRing has the default cohorts, in four arcs.
func wideRing(test *testing.T) (terminal, *peertest.Ring) {
	ring := peertest.Start(test, peertest.Config{Peers: 32, Voters: wire.DefaultSettings.Voters, Standbys: wire.DefaultSettings.Standbys, Depth: new(uint8(2))})
	t := terminal{test, ring.Dir}
	t.run("put k saved --app app.json --timeout 30s")
	return t, ring
}

// forgetWitnesses does to the machine's memory of one ring's stores what a reboot would.
func forgetWitnesses(t *testing.T, ring *peertest.Ring) {
	files, err := filepath.Glob(filepath.Join(store.VolatileDir(), "*"))
	require.NoError(t, err)
	for _, file := range files {
		if witness, _ := os.ReadFile(file); bytes.Contains(witness, []byte(ring.Dir+"/")) {
			require.NoError(t, os.Remove(file))
		}
	}
}

// timeUntilAllServe runs the stewards' one command. Its limit is far above the time that is logged, since the machine may be busy.
func (t terminal) timeUntilAllServe(command string) {
	began := time.Now()
	t.run("%s --steward steward", command)
	t.awaitOut(0)
	t.Logf("every arc served %v after `%s` began", time.Since(began).Round(100*time.Millisecond), command)
	require.Less(t, time.Since(began), time.Minute)
	require.Equal(t, "saved", strings.TrimSpace(t.run("get k --app app.json --timeout 30s")))
}

func TestHealthNamesAPowerCutAndOneCommandEndsIt(test *testing.T) {
	test.Parallel()
	t, ring := wideRing(test)
	for i := range ring.Running {
		require.NoError(t, ring.Stop(i))
	}
	forgetWitnesses(test, ring)
	for i := range len(ring.Running) - 2 {
		require.NoError(t, ring.Restart(i))
	}
	require.Eventually(t, func() bool {
		said, _ := t.command("health --steward steward --timeout 3s").CombinedOutput()
		return bytes.Contains(said, []byte("4 of 4 arcs are out though enough of their voters are up")) &&
			bytes.Contains(said, []byte("Start the 2 peers that are down")) && bytes.Contains(said, []byte("`ringcohort checkpoint --accept-outage`"))
	}, time.Minute, 200*time.Millisecond)
	t.timeUntilAllServe("checkpoint --accept-outage")
}

// A tenth of 40,000 peers, lost at once, takes seven voters from about two arcs in a thousand. Here seven are chosen.
func TestOneCommandRecoversEveryArcThatALossHasStopped(test *testing.T) {
	test.Parallel()
	t, ring := wideRing(test)
	for i, p := range ring.Peers {
		if slices.ContainsFunc(ring.Founding.Cohorts[0].Voters[:7], func(m wire.Member) bool { return m.ID == p.ID }) {
			require.NoError(t, ring.Stop(i))
		}
	}
	require.Eventually(t, func() bool {
		said, _ := t.command("health --steward steward --timeout 3s").CombinedOutput()
		return bytes.Contains(said, []byte("arc 00*: out: 12 of 19 voters are up")) && bytes.Contains(said, []byte("`ringcohort recover --all"))
	}, time.Minute, 200*time.Millisecond)
	t.timeUntilAllServe("recover --all --timeout 3s")
}
