package link

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// farEnd is the other end of a session, 80 ms away, which acknowledges each packet at once.
type farEnd struct {
	grant           *wire.Grant
	addr            host.Addr
	lies            bool
	got             arrivals
	number, packets uint64
	bytes           int
}

// homeUplink is a peer behind 30 Mbit/s with a queue of 100 ms. Nothing else is ever lost or late.
type homeUplink struct {
	*fed
	endpoint *Endpoint
	far      []*farEnd
	free     time.Duration
}

func (u *homeUplink) Emit(_ netip.AddrPort, _ wire.Key, p *Packet, bytes int) {
	now, far := u.Elapsed(), u.far[p.Session]
	if u.free-now > 100*time.Millisecond {
		return
	}
	u.free = max(u.free, now) + time.Duration(bytes+ipBytes)*time.Second/(30e6/8)
	u.After(u.free-now+40*time.Millisecond, func() {
		far.packets++
		if far.lies && far.packets > 10 && far.packets%2 == 0 {
			return // it says that half are lost
		}
		far.bytes += bytes
		far.got.note(p.Number, u.Elapsed())
		ack := far.got.ack(u.Elapsed())
		far.got.acked()
		if far.lies && far.packets == 1 {
			ack.Held = 70_000 // and that the round trip is 10 ms
		} else if far.lies {
			ack.At += 70_000 // so the rest is a queue
		}
		u.After(40*time.Millisecond, func() { u.say(p.Session, &Packet{Stage: Open, Ack: ack, Echo: p.Challenge}) })
	})
}

func (u *homeUplink) say(session uint64, p *Packet) {
	far := u.far[session]
	far.number++
	p.Session, p.Number = session, far.number
	u.endpoint.Receive(Arrival{From: netip.MustParseAddrPort("192.0.2.1:1"), At: u.Elapsed(), Bytes: MaxBytes, Grant: far.grant}, p)
}

func (u *homeUplink) join(role wire.Role, lies bool) *farEnd {
	key := wire.Key{byte(10 + len(u.far))}
	far := &farEnd{grant: &wire.Grant{Card: wire.Card{Role: role, Key: key}}, addr: host.Addr{ID: key}, lies: lies}
	if role == wire.RoleApp {
		far.addr.Link = clientBit
	}
	u.far = append(u.far, far)
	u.say(uint64(len(u.far)-1), &Packet{Stage: Hello, Ping: true})
	u.Run(time.Second)
	return far
}

// blocksBesideLiars gives the Mbit/s of blocks that reach 12 voters in the second minute, of about 10 that are offered.
// Each app is sent answers of one packet, as many as it will take up to 500 a second.
func blocksBesideLiars(t *testing.T, apps int, lie bool) float64 {
	return blocksAfter(t, 0, wire.RoleApp, apps, lie)
}

// blocksAfter begins the blocks only after so many seconds, and gives the others a role.
func blocksAfter(t *testing.T, seconds int, role wire.Role, apps int, lie bool) float64 {
	u := &homeUplink{fed: newFed(t)}
	u.endpoint = New(u, Config{Grant: &wire.Grant{Card: wire.Card{Role: wire.RolePeer, Key: wire.Key{2}}}})
	for i := range 12 + apps {
		u.join(map[bool]wire.Role{true: wire.RolePeer, false: role}[i < 12], lie && i >= 12)
	}
	block, answer := &Message{Bytes: make([]byte, 10_000), Class: Normal}, &Message{Bytes: make([]byte, 1000), Class: Urgent}
	for tick := range 120 * 100 {
		for i, far := range slices.Clone(u.far) {
			if tick == 60*100 {
				far.bytes = 0
			}
			for range 5 {
				if s := u.endpoint.sessions[uint64(i)]; i >= 12 && s != nil && s.outbox.bytes < 200_000 {
					u.endpoint.Send(far.addr, answer)
				}
			}
			if i < 12 && tick%10 == 0 && tick >= seconds*100 {
				u.endpoint.Send(far.addr, block)
			}
		}
		u.Run(10 * time.Millisecond)
	}
	bytes := 0
	for _, far := range u.far[:12] {
		bytes += far.bytes
	}
	t.Logf("%d apps, lying %v: %.1f Mbit/s of blocks, and the uplink's pacer is at %.1f", apps, lie, float64(bytes)*8/60e6, u.endpoint.uplink.rate*8/1e6)
	return float64(bytes) * 8 / 60e6
}

func TestTwoCardsCannotSlowAPeersUplink(t *testing.T) {
	control := blocksBesideLiars(t, 2, false)
	require.Greater(t, control, 9.0, "the control")
	blocksBesideLiars(t, 1, true)
	require.Greater(t, blocksBesideLiars(t, 2, true), 0.9*control)
}

// Nothing is sent to the honest voters at first, so they must be asked.
func TestLiarsCannotSlowAnIdlePeersUplink(t *testing.T) {
	require.Greater(t, blocksAfter(t, 55, wire.RoleApp, 20, true), 9.0)
	require.Greater(t, blocksAfter(t, 55, wire.RolePeer, 6, true), 9.0)
}

func TestSixteenLyingPeersCannotSlowAnUplinkToTwelve(t *testing.T) {
	require.Greater(t, blocksAfter(t, 0, wire.RolePeer, 16, true), 9.0)
}
