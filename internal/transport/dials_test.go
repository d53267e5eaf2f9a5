package transport

import (
	"context"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// blackHoles is a network without datagrams, on which some addresses never answer.
type blackHoles struct{ Network }

func (n blackHoles) Dial(ctx context.Context, addr string) (net.Conn, error) {
	if strings.HasPrefix(addr, "off") {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return n.Network.Dial(ctx, addr)
}

// A peer that may dial 48 at once keeps sending to 100 that are off.
func TestAddressesThatNeverAnswerHoldUpOtherDialsOnlyAtFirst(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		n := newLan(t)
		from := n.smallPeer()
		from.Close()
		from.setup.Network = blackHoles{from.setup.Network}
		from.restart()
		var again func()
		again = func() {
			for i := range 100 {
				from.Send(host.Addr{ID: wire.Key{1, byte(i)}, Dial: fmt.Sprint("off", i)}, &wire.Refusal{})
			}
			from.After(100*time.Millisecond, again)
		}
		from.Post(again)
		time.Sleep(time.Millisecond)
		live := n.add(wire.RolePeer, true)
		require.True(t, from.reaches(live, live.at(), &wire.Refusal{}, 3*handshakeTimeout), "a dial that waits for its turn")
		time.Sleep(handshakeTimeout)
		for range 20 {
			live = n.add(wire.RolePeer, true)
			require.True(t, from.reaches(live, live.at(), &wire.Refusal{}, 10*oneWay))
			time.Sleep(time.Second)
		}
	})
}

func TestASweepDoesNotForgetThatAddressesHaveJustBeenSilent(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		n := newLan(t)
		from := n.smallPeer()
		from.Close()
		from.setup.Network = blackHoles{from.setup.Network}
		from.restart()
		sendToSilent := func() {
			for i := range 48 {
				from.Send(host.Addr{ID: wire.Key{1, byte(i)}, Dial: fmt.Sprint("off", i)}, &wire.Refusal{})
			}
		}
		from.Post(func() {
			from.Send(host.Addr{ID: wire.Key{2}, Dial: "off"}, &wire.Refusal{}) // sweeps count from the first route
			from.After(sweepEvery-handshakeTimeout-100*time.Millisecond, sendToSilent)
			from.After(sweepEvery+100*time.Millisecond, sendToSilent)
		})
		time.Sleep(sweepEvery + 200*time.Millisecond)
		live := n.add(wire.RolePeer, true)
		require.True(t, from.reaches(live, live.at(), &wire.Refusal{}, 10*oneWay))
	})
}
