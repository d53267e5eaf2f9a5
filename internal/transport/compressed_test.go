package transport

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/link"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// An app on two links reads nothing. Each answer has one value of 16 kB seven times, as for seven gets of one key.
func TestAnswersThatCompressWellStayWithinTheBoundOnMemory(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		peer, start := piped(t)
		rogue, answer := start(wire.RoleApp), bytes.Repeat(randomPiece(t, 16_000).Data, 7)
		before := liveBytes()
		for range 2 {
			rogue.bareLink(peer.at()).write(new(encoded).frameOf(&wire.Locate{Serial: 2}))
			asker := peer.expect(2)
			for range 2200 {
				peer.Call(func() { peer.Send(asker.Addr, &wire.CopyPiece{Data: answer}) })
			}
		}
		kept := liveBytes() - before
		t.Logf("the peer counts %d MB, and keeps %d MB", peer.counters.heldBytes.Load()>>20, kept>>20)
		require.Less(t, kept, link.MaxHeldBytes)
	})
}
