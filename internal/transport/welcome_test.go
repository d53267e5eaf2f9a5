package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/link"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// flynn/noise undoes a failed ReadMessage, but not one that fails in a key agreement, as on a key of zeros.
func TestAForgedWelcomeDoesNotSpoilTheTrueOne(t *testing.T) {
	w := newWorld(t)
	config, app := w.peerConfig(), w.config(wire.RoleApp, "")
	peer, caller := newSealer(&config, 1), newSealer(&app, 1)
	require.True(t, opens(peer, hello(caller, config, 1), 0))
	answer := &link.Packet{Stage: link.Welcome, Session: 1, Number: 1}
	forged := append(append(answer.AppendHeader(nil), 0, 100), make([]byte, 120)...)
	require.False(t, opens(caller, forged, 0))
	require.True(t, opens(caller, peer.seal(nil, app.Grant.Holder(), answer), 0))
}
