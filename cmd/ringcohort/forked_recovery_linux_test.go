package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/peer"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
)

// Three disks go back unnoticed, and their peers seat a newcomer. The fourth returns with the only copy of saved writes.
func TestRecoverDoesNotCallTheChoiceOfOneHistoryLossless(test *testing.T) {
	test.Parallel()
	ring := peertest.Start(test, peertest.Config{Standbys: 1, Depth: new(uint8(0))})
	t := governed{terminal{test, ring.Dir}, ring}
	rewind := t.snapshotMachines(3)
	db, err := ringcohort.Open(t.AppFile, ringcohort.Remember(""))
	require.NoError(t, err)
	defer db.Close()
	require.Eventually(t, func() bool {
		_, err := db.Put(t.Context(), "k", []byte("saved"))
		return err == nil && t.Running[3].Status().Arcs[0].Height > 200
	}, 2*time.Minute, time.Millisecond)
	require.NoError(t, t.Stop(3))
	t.whileStopped(3, func(home string) {
		rewind(home)
		t.onHome(home, restoreHome)
		require.NoError(t, peer.Home(home).AcceptCopy())
	})
	t.run("invite peer --steward steward --out new --advertise 127.0.0.1:%d", freePorts(1))
	t.start("peer --home new", "peer started")
	require.Eventually(t, func() bool {
		arcs := t.Running[0].Status().Arcs
		return len(arcs) > 0 && arcs[0].Epoch > 0 && !slices.Contains(arcs[0].Voters, t.Peers[3].ID)
	}, 2*time.Minute, 50*time.Millisecond)
	require.NoError(t, t.Restart(3))
	require.Eventually(t, func() bool { return strings.Contains(fmt.Sprint(t.Running[3].Status().Warnings), "has two histories") }, time.Minute, 50*time.Millisecond)

	said, _ := t.try("recover * --steward steward --timeout 5s")
	require.NotContains(t, said, "every saved write is kept")
	require.NotContains(t, fmt.Sprint(t.Running[0].Status().Warnings), "halted")
}
