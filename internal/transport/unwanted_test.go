package transport

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/link"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// The client reads one answer and then stops, so the second stays half written.
func TestAConnectionIsClosedOnlyForTheUnwantedAnswerThatItIsCarrying(t *testing.T) {
	w := newWorld(t)
	peer, app := w.peer(), w.start(w.config(wire.RoleApp, ""))
	app.tell(peer.at(), 1)
	asker := peer.expect(1)
	orders := make(chan wire.Message)
	defer close(orders)
	app.Post(func() {
		for m := range orders {
			app.Send(peer.at(), m)
		}
	})
	orders <- &wire.Locate{Serial: 2}
	peer.expect(2)
	first, second := wire.Hash{1}, wire.Hash{2}
	var k *connection
	peer.Call(func() {
		k = peer.linkTo(asker.Addr, link.MainLane)
		for _, query := range []wire.Hash{first, second} {
			answer := &wire.Answers{Answers: []wire.ProvenAnswer{{Answer: wire.Answer{Query: query}}}}
			answer.Answers[0].Answer.Ops = []wire.OpResult{{Value: make([]byte, 11<<20)}}
			message := peer.encoded.frameOf(answer)
			peer.sendFrame(asker.Addr, queued{frame: message, awaited: []wire.Hash{query}}, false)
		}
	})
	require.Eventually(t, func() bool {
		k.mu.Lock()
		defer k.mu.Unlock()
		return slices.Contains(k.awaited, second)
	}, time.Minute, time.Millisecond)

	orders <- &wire.Unwanted{Query: first}
	orders <- &wire.Locate{Serial: 3}
	peer.expect(3)
	require.False(t, k.closed())
	orders <- &wire.Unwanted{Query: second}
	peer.awaitLinks(0)
}
