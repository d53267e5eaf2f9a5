package peer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/peer"
)

func TestAMeteredPeerOffersNothingUntilItIsToldOtherwise(t *testing.T) {
	home, _ := lonelyHome(t, t.TempDir())
	first := start(t, home, peer.Options{})
	require.Positive(t, first.Status().Reach)
	require.NoError(t, first.SetMetered(true))
	require.Zero(t, first.Status().Reach)
	require.NoError(t, first.Close())

	second := start(t, home, peer.Options{})
	require.Zero(t, second.Status().Reach)
	require.NoError(t, second.Close())
	require.Positive(t, start(t, home, peer.Options{Metered: new(false)}).Status().Reach)
}
