package transport

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// One peer's firewall lets datagrams out and none in. The two have a connection from the first second on.
func TestAPeerWhoseDatagramsOnlyLeaveIsReachedWithoutStalls(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		n := newLan(t)
		walled, open := n.add(wire.RolePeer, true), n.add(wire.RolePeer, true)
		n.lose(func(_, to netip.AddrPort, _ []byte) bool { return to == walled.udp })
		var slowest time.Duration
		late := 0
		for began := time.Now(); time.Since(began) < 70*time.Second; time.Sleep(100 * time.Millisecond) {
			walled.Post(func() { walled.Send(open.at(), &wire.Refusal{}) })
			sent := time.Now()
			open.reaches(walled, walled.at(), &wire.Refusal{}, 5*time.Second)
			if took := time.Since(sent); time.Since(began) > 10*time.Second && took > 500*time.Millisecond {
				late, slowest = late+1, max(slowest, took)
			}
		}
		require.Zero(t, late, "stalls in a minute, of up to %v", slowest)
	})
}

// No datagrams pass. The peer restarts in no time, at each point of the 7 s for which a silent session is kept.
func TestAPeerWithoutUDPIsDialledAgainAsSoonAsItIsBack(t *testing.T) {
	for offset := range 7 {
		inBubble(t, func(t *testing.T) {
			n := newLan(t)
			n.lose(func(_, _ netip.AddrPort, _ []byte) bool { return true })
			public, phone := n.add(wire.RolePeer, true), n.add(wire.RolePeer, false)
			for range 100 + 10*offset {
				phone.tell(public.at(), 1)
				time.Sleep(100 * time.Millisecond)
			}
			public.Close()
			public.restart()
			began := time.Now()
			for !phone.reaches(public, public.at(), &wire.Refusal{}, 100*time.Millisecond) && time.Since(began) < time.Minute {
			}
			require.Less(t, time.Since(began), 1500*time.Millisecond, "from its return to the first message that reached it")
		})
	}
}
