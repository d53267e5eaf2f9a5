package transport

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// The handshake did not know the card's issuer, and so looked no further. She has become known since.
func TestAStrangersWholeCardIsCheckedOnceItsIssuerIsKnown(t *testing.T) {
	w := newWorld(t)
	borrowed := *w.peerConfig().Grant
	borrowed.Device = &wire.Device{Key: wire.Key{1}}
	require.Error(t, w.peer().checkStranger(t.Context(), &connection{sender: host.Sender{Grant: &borrowed}}))
}

func TestAStrangersFrameTakesOnlyTheRoomThatLinksLeave(t *testing.T) {
	l, frame := newWorld(t).peer(), make([]byte, 1<<20)
	_, err := l.readFromStranger(bytes.NewReader(frame), len(frame))
	require.NoError(t, err)
	taken := int64(l.budget.heldBytes - len(frame)/2)
	l.counters.heldBytes.Add(taken)
	_, err = l.readFromStranger(bytes.NewReader(frame), len(frame))
	require.ErrorIs(t, err, errNoRoom)
	require.Zero(t, l.counters.heldBytes.Add(-taken))
}
