package transport

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// promptBlocks keeps small messages flowing one way for a minute, with a block of 10 kB each second. It counts
// the last 30 blocks that came within 2 s.
func promptBlocks(t *testing.T, from, to *machine) (prompt int) {
	block := randomPiece(t, 10_000).Data
	var sent []time.Time
	for tick := range 62 * 50 {
		from.Post(func() { from.Send(to.at(), &wire.Refusal{}) })
		if tick%50 == 0 && tick < 60*50 {
			m := &wire.CopyPiece{Data: append([]byte{byte(len(sent))}, block...)}
			sent = append(sent, time.Now())
			from.Post(func() { from.Send(to.at(), m) })
		}
		time.Sleep(20 * time.Millisecond)
		for len(to.got) > 0 {
			if m, ok := (<-to.got).message.(*wire.CopyPiece); ok && m.Data[0] >= 30 && time.Since(sent[m.Data[0]]) < 2*time.Second {
				prompt, sent[m.Data[0]] = prompt+1, time.Time{}
			}
		}
	}
	return prompt
}

func TestTCPCarriesWhatAPathOfSmallPacketsCannot(t *testing.T) {
	for _, way := range []string{"to the peer that was dialled", "to the peer that dialled", "to a peer that only dials out"} {
		t.Run(way, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				n := newLan(t)
				n.lose(func(_, _ netip.AddrPort, data []byte) bool { return len(data) > 1100 })
				dialler, public := n.add(wire.RolePeer, way != "to a peer that only dials out"), n.add(wire.RolePeer, true)
				require.True(t, dialler.reaches(public, public.at(), &wire.Refusal{}, time.Second))
				time.Sleep(time.Second)
				from, to := public, dialler
				if way == "to the peer that was dialled" {
					from, to = to, from
				}
				require.Equal(t, 30, promptBlocks(t, from, to), "blocks that came within 2 s, of those sent in the second half of a minute")
			})
		})
	}
}

// A liar's hint gives its own address for an honest peer. It passes on that peer's small packets and no others.
// The sender has the true address from its second message on, and the network between the two is sound.
func TestATrueAddressIsUsedOnceAFalseOneLosesMessages(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		n := newLan(t)
		from, to := n.add(wire.RolePeer, true), n.add(wire.RolePeer, true)
		liar := &machine{lan: n, udp: netip.MustParseAddrPort("240.9.9.9:7400")}
		relay, _ := lanNetwork{liar}.ListenPacket("")
		defer relay.Close()
		go func() {
			for data := make([]byte, 2000); ; {
				size, source, err := relay.ReadFromUDPAddrPort(data)
				if err != nil {
					return
				}
				if onward := map[netip.AddrPort]netip.AddrPort{from.udp: to.udp, to.udp: from.udp}[source]; size <= 1100 {
					_, _ = relay.WriteToUDPAddrPort(data[:size], onward)
				}
			}
		}()
		require.True(t, from.reaches(to, host.Addr{ID: to.self.ID, Dial: liar.udp.String()}, &wire.Refusal{}, time.Second))
		time.Sleep(time.Second)
		require.Equal(t, 30, promptBlocks(t, from, to), "blocks that came within 2 s, of those sent in the second half of a minute")
	})
}

// Only the way back is narrow, so the client can learn of it only from the peer.
func TestAClientTakesTCPOnceLargeAnswersAreLost(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		n := newLan(t)
		peer, client := n.add(wire.RolePeer, true), n.add(wire.RoleApp, false)
		n.lose(func(from, _ netip.AddrPort, data []byte) bool { return from == peer.udp && len(data) > 1100 })
		answered := func() bool {
			client.tell(peer.at(), 1)
			return peer.reaches(client, peer.expect(1).Addr, randomPiece(t, 10_000), 3*time.Second)
		}
		require.True(t, client.reaches(peer, peer.at(), &wire.Refusal{}, time.Second))
		time.Sleep(time.Second)
		require.False(t, answered(), "the first answer is lost")
		for range 20 {
			require.True(t, answered())
			time.Sleep(time.Second)
		}
	})
}

func TestUDPIsTakenAgainOnceThePathHasWidened(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		n := newLan(t)
		from, to := n.add(wire.RolePeer, true), n.add(wire.RolePeer, true)
		n.lose(func(_, _ netip.AddrPort, data []byte) bool { return len(data) > 1100 })
		require.Equal(t, 30, promptBlocks(t, from, to))
		full := 0
		n.lose(func(_, _ netip.AddrPort, data []byte) bool {
			if len(data) > 1100 {
				full++
			}
			return false
		})
		require.Equal(t, 30, promptBlocks(t, from, to))
		from.Close()
		to.Close()
		require.Greater(t, full, 50*9, "full packets, of which a block has 9")
	})
}
