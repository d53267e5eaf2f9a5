package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestAnExpiredCardLosesItsSession(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		n := newLan(t)
		peer, device := n.add(wire.RolePeer, true), n.device(wire.Device{Expires: wire.TimeOf(time.Now()).Add(time.Minute)})
		device.tell(peer.at(), 1)
		asker := peer.expect(1)
		for range 60 {
			time.Sleep(30 * time.Second)
			device.tell(peer.at(), 2)
		}
		require.False(t, peer.reaches(device, asker.Addr, &wire.Refusal{}, time.Second), "the session works 29 minutes after the card expired")
	})
}
