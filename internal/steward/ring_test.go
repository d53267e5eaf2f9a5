package steward_test

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/peer"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
	"github.com/lanternfield/ringcohort/internal/steward"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestASurveyOfMoreArcsThanItHoldsAtOnceMissesNone(t *testing.T) {
	ring := peertest.Start(t, peertest.Config{Peers: 4, Depth: new(uint8(8))})
	draft, silent, err := ring.Steward.DraftCheckpoint(t.Context(), steward.Access{Patience: time.Minute}, steward.Changes{Revoke: []wire.Key{{1}}})
	require.NoError(t, err)
	require.Empty(t, silent)
	require.Len(t, draft.Checkpoint.Charter.Anchors, 256)
}

func TestPublishingTakesTheWordOfAllVotersThatAcceptConnectionsIfTheyAreFew(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	ring, err := steward.MakeRing(steward.Plan{Dir: t.TempDir(), Addrs: []string{listener.Addr().String(), "", "", ""}, Depth: new(uint8(0))})
	require.NoError(t, err)
	for _, member := range ring.Peers {
		p, err := peer.Start(peer.Options{Home: member.Home})
		require.NoError(t, err)
		t.Cleanup(func() { p.Close() })
	}
	draft, _, err := ring.Steward.DraftCheckpoint(t.Context(), steward.Access{}, steward.Changes{KeepAnchors: true, Dismiss: []wire.Key{{1}}})
	require.NoError(t, err)
	_, err = ring.Steward.SignCheckpoint(draft)
	require.NoError(t, err)
	adopted, err := ring.Steward.Publish(t.Context(), steward.Access{Patience: time.Minute})
	require.NoError(t, err)
	require.Equal(t, 1, adopted)
}
