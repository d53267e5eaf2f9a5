package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// TestAnAppThatReadsNothingDoesNotStopCopiesToOthers, but the app says goodbye on each link once it is full.
func TestAnAppThatSaysGoodbyeAndReadsNothingDoesNotStopCopiesToOthers(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		peer, start := piped(t)
		honest, rogue := start(wire.RolePeer), start(wire.RoleApp)
		honest.tell(peer.at(), 1)
		receiver := peer.expect(1)
		for range 16 {
			k := rogue.bareLink(peer.at())
			k.write(new(encoded).frameOf(&wire.Locate{Serial: 2}))
			asker := peer.expect(2)
			for range 36 {
				peer.Call(func() { peer.Send(asker.Addr, &wire.CopyPiece{Data: make([]byte, 1<<20-100)}) })
			}
			k.write(signalFrame(signalBye))
			time.Sleep(200 * time.Millisecond)
		}
		t.Logf("the peer holds %d MB for one app", peer.Stats().QueuedBytes>>20)
		peer.Call(func() { peer.Send(receiver.Addr, &wire.CopyPiece{Data: make([]byte, 256<<10)}) })
		require.True(t, arrives(honest, 3*time.Second), "a piece of a copy, on an idle link to an honest peer, was dropped")
	})
}
