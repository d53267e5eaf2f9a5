package peer_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/node"
	"github.com/lanternfield/ringcohort/internal/peer"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
)

func TestAWipedPeerDoesNotLeaveBeforeItHasFoundItsSeats(t *testing.T) {
	t.Parallel()
	ring := peertest.Start(t, peertest.Config{Peers: 5, Voters: 5, Depth: new(uint8(0))})
	require.NoError(t, put(t, connect(t, ring, time.Minute), "k", []byte("v")))
	for i := range ring.Running {
		require.NoError(t, ring.Stop(i))
	}
	home := peer.Home(ring.Peers[4].Home)
	require.NoError(t, os.RemoveAll(filepath.Join(string(home), "data")))
	require.NoError(t, ring.Restart(4))
	alone, cancel := context.WithTimeout(t.Context(), 13*time.Second)
	defer cancel()
	require.Error(t, home.Leave(alone, func(*node.Status) {}), "nobody has heard of it")

	for i := range 4 {
		require.NoError(t, ring.Restart(i))
	}
	inTime, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	require.NoError(t, home.Leave(inTime, func(*node.Status) {}))
	require.Eventually(t, func() bool {
		arcs := ring.Running[0].Status().Arcs
		return len(arcs) == 1 && len(arcs[0].Voters) == 4
	}, time.Minute, 100*time.Millisecond)
}
