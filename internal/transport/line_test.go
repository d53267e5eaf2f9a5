package transport

import (
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestAPeerKnowsWhetherItsNetworkPassesUDP(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		n := newLan(t)
		peer := n.add(wire.RolePeer, true)
		a, b, c := n.add(wire.RolePeer, true), n.add(wire.RolePeer, true), n.add(wire.RolePeer, true)
		var walled atomic.Bool
		n.lose(func(_, to netip.AddrPort, _ []byte) bool { return to == peer.udp && walled.Load() })
		for _, want := range []bool{true, false, true, false} {
			walled.Store(want)
			for range 200 {
				peer.Post(func() {
					peer.Send(a.at(), &wire.Unwanted{})
					peer.Send(b.at(), &wire.Unwanted{})
					peer.Send(c.at(), &wire.Unwanted{})
				})
				time.Sleep(100 * time.Millisecond)
			}
			var lacks bool
			peer.Call(func() { lacks = peer.LacksUDP() })
			require.Equal(t, want, lacks)
		}
	})
}
