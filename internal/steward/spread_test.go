package steward_test

import (
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/peer/peertest"
	"github.com/lanternfield/ringcohort/internal/steward"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestNewAppsDoNotAllBeginAtTheSamePeers(t *testing.T) {
	t.Parallel()
	r := peertest.Start(t, peertest.Config{Peers: 20, Voters: 19, Standbys: 1})
	require.NoError(t, r.Steward.Refresh(t.Context(), steward.Access{Via: addrsOf(r.Peers)}))
	named := map[wire.Key]bool{}
	for i := range 10 {
		r.Steward.DrawPeers(t.Context(), steward.Access{})
		app, err := r.Steward.InviteApp(rand.Reader, fmt.Sprint("app", i), 0)
		require.NoError(t, err)
		require.Len(t, app.Peers, 16)
		for _, hint := range app.Peers {
			require.Contains(t, addrsOf(r.Peers), hint.Addr)
			named[hint.ID] = true
		}
	}
	require.Greater(t, len(named), 16)
}
