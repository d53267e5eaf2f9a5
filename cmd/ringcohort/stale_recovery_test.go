package main

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/peer"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
)

// A voter sleeps through a handoff, and every peer moves to a new address. It then finds nobody, and says that its arc is out.
// Later a home is restored beside it, and two voters of four are enough to confirm a steward's checkpoint.
func TestNoRecoveryBeginsFromAVoterThatSleptThroughAHandoff(test *testing.T) {
	test.Parallel()
	const peers = 5
	port, sleeper, moved, restored := peertest.FreePorts(peers+1), 0, false, -1
	spare := fmt.Sprint("127.0.0.1:", port+peers)
	addr := func(i int) string { return fmt.Sprint("127.0.0.1:", port+i%peers) }
	ring := peertest.Start(test, peertest.Config{Peers: peers, Standbys: 1, Depth: new(uint8(0)), Tune: func(i int, options *peer.Options) {
		if moved {
			options.Listen, options.Advertise = addr(i), addr(i)
		}
		if moved && i != sleeper {
			options.Join = []string{addr(sleeper + 1), addr(sleeper + 2)}
		}
		if i == restored {
			options.Listen, options.Advertise, options.Join = spare, spare, []string{addr(sleeper)}
		}
	}})
	t := governed{terminal{test, ring.Dir}, ring}
	t.run("put k old --app app.json --timeout 30s")
	votes := func(view int) bool {
		arcs := t.Running[view%peers].Status().Arcs
		return len(arcs) == 0 || slices.Contains(arcs[0].Voters, t.Peers[sleeper].ID)
	}
	if !votes(1) {
		sleeper++
	}
	other := peers - 1
	if !slices.Contains(t.Running[sleeper].Status().Arcs[0].Voters, t.Peers[other].ID) {
		other--
	}
	data, backup := filepath.Join(t.Peers[other].Home, "data"), filepath.Join(t.dir, "backup")
	require.NoError(t, t.Stop(other))
	t.copyStore(data, backup)
	require.NoError(t, t.Restart(other))
	require.NoError(t, t.Stop(sleeper))
	require.Eventually(t, func() bool { return !votes(sleeper + 1) }, 2*time.Minute, 50*time.Millisecond, "set-up: the standby takes its seat")
	t.run("put k new --app app.json --timeout 30s")
	for i := range peers {
		require.NoError(t, t.Stop(i))
	}
	moved = true
	for i := range peers {
		require.NoError(t, t.Restart(i))
	}
	get := "get k --app app.json --remember off --timeout 60s --via " + addr(sleeper+1)
	require.Contains(t, t.run("%s", get), "new")
	t.run("invite app choir --steward steward --out choir.json --via %s", addr(sleeper+1)) // she now knows where the others are

	refuses := func() {
		t.refused("recover * --steward steward --accept-loss --timeout 2s --via "+addr(sleeper), "has a later cohort")
		require.NotContains(t, t.run("status --home %s", t.Peers[sleeper].Home), "halted")
		require.Contains(t, t.run("%s", get), "new")
	}
	refuses()

	restored = other
	require.NoError(t, t.Stop(restored))
	t.copyStore(backup, data)
	require.NoError(t, t.Restart(restored))
	t.run("invite app band --steward steward --out band.json --via %s --via %s", addr(sleeper), spare)
	refuses()
}
