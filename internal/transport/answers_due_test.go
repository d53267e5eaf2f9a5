package transport

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// A client without UDP asks 100 peers at once, and each takes 300 ms over its answer. The client's 1,024 links are scaled down to 32.
func TestAClientKeepsTheLinksOnWhichAnswersAreDue(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		n := newLan(t)
		n.lose(func(_, _ netip.AddrPort, _ []byte) bool { return true })
		client := n.add(wire.RoleApp, false)
		client.Call(func() { client.config.MaxLinks = 32 })
		var peers []*machine
		for range 100 {
			peers = append(peers, n.add(wire.RolePeer, true))
		}
		for _, peer := range peers {
			client.Post(func() { client.SendBulk(peer.at(), &wire.Locate{}) })
			go func() {
				select {
				case d := <-peer.got:
					time.Sleep(300 * time.Millisecond)
					peer.Post(func() { peer.Send(d.from.Addr, &wire.Refusal{}) })
				case <-time.After(4 * time.Second):
				}
			}()
		}
		time.Sleep(5 * time.Second)
		require.Equal(t, len(peers), len(client.got), "answers within 5 s")
	})
}
