package link

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// office has its first peers on the same network, where they take TCP, and the rest beyond a home line.
type office struct {
	*homeUplink
	near int
}

func (o *office) Connected(to host.Addr) bool          { return int(to.ID[0])-10 < o.near }
func (o *office) Divert(to host.Addr, _ *Message) bool { return o.Connected(to) }

func (o *office) Emit(to netip.AddrPort, key wire.Key, p *Packet, bytes int) {
	far := o.far[p.Session]
	if int(p.Session) >= o.near {
		o.homeUplink.Emit(to, key, p, bytes)
		return
	}
	o.After(100*time.Microsecond, func() {
		far.got.note(p.Number, o.Elapsed())
		ack := far.got.ack(o.Elapsed())
		far.got.acked()
		o.say(p.Session, &Packet{Stage: Open, Ack: ack, Echo: p.Challenge})
	})
}

func TestAPeerIsLocalOnlyWhileAllThatItSendsToAreNear(t *testing.T) {
	const near = 12
	u := &homeUplink{fed: newFed(t)}
	o := &office{u, near}
	u.endpoint = New(o, Config{Grant: &wire.Grant{Card: wire.Card{Role: wire.RolePeer, Key: wire.Key{2}}}})
	for range near + 1 {
		u.join(wire.RolePeer, false)
	}
	sendTo := func(peers []*farEnd) {
		for range 100 {
			for _, far := range peers {
				u.endpoint.Send(far.addr, &Message{Bytes: make([]byte, 1000), Class: Urgent})
			}
			u.Run(100 * time.Millisecond)
		}
	}
	sendTo(u.far[:near])
	require.EqualValues(t, host.LocalRate, u.endpoint.Pace())
	require.EqualValues(t, host.LocalRate, u.endpoint.Hope())
	require.False(t, u.endpoint.LacksUDP(), "it has only had no use for packets")

	sendTo(u.far)
	require.Less(t, u.endpoint.Pace(), 30e6/8, "twelve near peers hide no uplink from a thirteenth")

	o.near++
	u.endpoint.Send(u.far[near].addr, &Message{Bytes: make([]byte, 1000), Class: Urgent})
	u.Run(100 * time.Millisecond)
	require.EqualValues(t, host.LocalRate, u.endpoint.Pace(), "that one had only been slow to answer")
}
