package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/simring"
)

// BT2. The load is a wide arc's, which no line here carries four times over.
func TestAStalledCoordinatorPassesItsRoleToAnEqualLine(t *testing.T) {
	t.Parallel()
	w := bySeat(t, func(_ int, peer *simring.PeerConfig) { peer.Link = lineOf(30) })
	stalled := w.coordinator("k")
	require.Equal(t, 1, len(w.putEvery(30*time.Millisecond, 5*time.Second)), "set-up")
	for at := time.Duration(0); at < 30*time.Second; at += 137 * time.Millisecond { // too briefly for any voter to complain
		w.After(at, stalled.Freeze)
		w.After(at+80*time.Millisecond, stalled.Thaw)
	}
	coordinators := w.putEvery(30*time.Millisecond, 30*time.Second)
	require.Equal(t, 2, len(coordinators), "coordinators")
	require.NotEqual(t, stalled.ID(), coordinators[1].ID())
}

// BT3.
func TestOnePauseDoesNotKeepAnArcFromItsOnlyFastLine(t *testing.T) {
	t.Parallel()
	w := bySeat(t, func(seat int, peer *simring.PeerConfig) {
		if peer.Link = lineOf(30); seat == 0 {
			peer.Link = lineOf(100)
		}
	})
	fast := w.coordinator("k")
	deposeAndWait := func() *simring.Peer {
		w.putEvery(30*time.Millisecond, 6*time.Second)
		fast.Freeze()
		w.putEvery(30*time.Millisecond, 1500*time.Millisecond)
		fast.Thaw()
		coordinators := w.putEvery(30*time.Millisecond, 25*time.Second)
		require.True(t, len(coordinators) > 1 || coordinators[0] != fast, "set-up: it was deposed")
		return coordinators[len(coordinators)-1]
	}
	require.Equal(t, fast.ID(), deposeAndWait().ID())
	require.NotEqual(t, fast.ID(), deposeAndWait().ID(), "after a second time it may be boasting")
}
