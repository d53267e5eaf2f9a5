package wan

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/netmodel"
	"github.com/lanternfield/ringcohort/internal/lab/plan"
	"github.com/lanternfield/ringcohort/internal/lab/scenario"
	"github.com/lanternfield/ringcohort/internal/transport"
)

func loopback(t *testing.T, m *Map) *Map {
	m.Classes, m.Layout = []uint16{0}, Layout{Hosts: []string{"127.0.0.1"}, Slots: 1}
	require.NoError(t, m.Resolve())
	return m
}

func listen(t *testing.T, m *Map, node int, own plan.Network) (transport.PacketConn, netip.AddrPort) {
	conn, err := m.Join(node, own, time.Now()).ListenPacket("127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	inner := conn
	if delaying, ok := conn.(*delayingConn); ok {
		inner = delaying.packetConn
	}
	return conn, inner.(*packetConn).PacketConn.(net.Conn).LocalAddr().(*net.UDPAddr).AddrPort()
}

// datagramsThrough sends some from an app to a peer, and counts those that arrive.
func datagramsThrough(t *testing.T, m *Map, count int) (arrived int, first time.Duration) {
	began := time.Now()
	peer, to := listen(t, loopback(t, m), 0, plan.Network{})
	m.BasePort = int(to.Port())
	app, _ := listen(t, m, 1, plan.Network{})
	_, err := app.WriteToUDPAddrPort(nil, netip.AddrPortFrom(to.Addr(), to.Port()-1))
	require.ErrorContains(t, err, "not an address of this run")
	for range count {
		_, err := app.WriteToUDPAddrPort([]byte("hello"), to)
		require.NoError(t, err)
	}
	time.AfterFunc(time.Second, func() { peer.Close() })
	for got := make([]byte, 100); ; arrived++ {
		size, _, err := peer.ReadFromUDPAddrPort(got)
		if err != nil {
			return arrived, first
		}
		require.Equal(t, "hello", string(got[:size]))
		if arrived == 0 {
			first = time.Since(began)
		}
	}
}

func TestDatagramsAreDelayedAndLostOneByOne(t *testing.T) {
	link := linkOf(60*ms, 0)
	link.Loss = 0.5
	arrived, first := datagramsThrough(t, &Map{Links: []scenario.Link{link}}, 100)
	require.InDelta(t, 50, arrived, 35)
	require.GreaterOrEqual(t, first, 30*ms)
}

func TestACutLosesDatagrams(t *testing.T) {
	arrived, _ := datagramsThrough(t, &Map{Links: []scenario.Link{{}}, Cuts: []Cut{{Span{0, forever}, []int32{0}, ""}}}, 10)
	require.Zero(t, arrived)
}

func TestAPerfectLinkPassesEveryDatagram(t *testing.T) {
	arrived, _ := datagramsThrough(t, &Map{Links: []scenario.Link{{}}}, 10)
	require.Equal(t, 10, arrived)
}

// What a router or a network without UDP drops would come before the datagram that is read.
func TestARouterLetsInOnlyThoseThatItsSocketWroteTo(t *testing.T) {
	m := loopback(t, &Map{Links: []scenario.Link{{}}})
	public, publicAddr := listen(t, m, 0, plan.Network{})
	home, homeAddr := listen(t, m, 1, plan.Network{Router: netmodel.Punchable})
	stranger, strangerAddr := listen(t, m, 2, plan.Network{})
	muted, _ := listen(t, m, 3, plan.Network{NoUDP: true})
	send := func(from transport.PacketConn, to netip.AddrPort, text string) {
		_, err := from.WriteToUDPAddrPort([]byte(text), to)
		require.NoError(t, err)
	}
	expect := func(at transport.PacketConn, text string) netip.AddrPort {
		got := make([]byte, 100)
		size, from, err := at.ReadFromUDPAddrPort(got)
		require.NoError(t, err)
		require.Equal(t, text, string(got[:size]))
		return from
	}
	send(muted, publicAddr, "lost")
	send(home, publicAddr, "hello")
	seen := expect(public, "hello")
	require.NotEqual(t, homeAddr, seen)

	send(stranger, seen, "unasked")
	send(public, homeAddr, "past the router")
	send(public, seen, "reply")
	expect(home, "reply")
	send(home, strangerAddr, "punch")
	require.Equal(t, seen, expect(stranger, "punch"))
	send(stranger, seen, "asked")
	expect(home, "asked")
}

func TestAnUplinkIsAsSlowInTheWarmUpUnlessThePreloadIsLarge(t *testing.T) {
	for keys, limited := range map[string]bool{"10": true, "1000": false} {
		s, err := scenario.Parse([]byte(`{"name": "x", "peers": 4, "duration": "1s", "link": {"up_mbit": 1},
			"data": [{"name": "v", "kind": "value", "bytes": ["1KB", "1KB"], "preload": true, "keys_per_peer": `+keys+`}],
			"streams": [{"op": "get", "data": "v", "per_peer": 1}]}`), scenario.Overrides{})
		require.NoError(t, err)
		p, err := plan.New(s)
		require.NoError(t, err)
		left, _ := NewMap(p, Layout{}, false).Join(0, plan.Network{}, time.Now()).upload(-time.Second, 1000)
		require.Equal(t, limited, left > -time.Second)
	}
}
