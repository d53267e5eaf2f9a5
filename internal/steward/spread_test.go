package steward_test

import (
	"crypto/rand"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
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

func TestAnAppOfALargeRingIsGivenEntriesThatItsDevicesKeep(t *testing.T) {
	t.Parallel()
	r := peertest.Start(t, peertest.Config{Depth: new(uint8(4))})
	var app *client.App
	for tries := 0; app == nil || len(app.Entries) == 0; tries++ { // on a busy machine she may not wait for every arc
		require.Less(t, tries, 30)
		r.Steward.DrawPeers(t.Context(), steward.Access{})
		var err error
		app, err = r.Steward.InviteApp(rand.Reader, "app", 0)
		require.NoError(t, err)
	}
	device, err := app.Device(nil, nil, false, time.Time{})
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "phone.json")
	require.NoError(t, device.Save(path))
	loaded, err := client.LoadApp(path)
	require.NoError(t, err)
	require.Len(t, loaded.Entries, len(r.Peers))
	for _, entry := range loaded.Entries {
		require.Contains(t, addrsOf(r.Peers), entry.Addr)
	}
}
