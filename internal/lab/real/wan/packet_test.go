package wan

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/scenario"
)

// datagramsThrough sends some from an app to a peer, and counts those that arrive.
func datagramsThrough(t *testing.T, m *Map, count int) (arrived int, first time.Duration) {
	m.Classes, m.Layout = []uint16{0}, Layout{Hosts: []string{"127.0.0.1"}, Slots: 1}
	began := time.Now()
	peer, err := m.Join(0, began).ListenPacket("127.0.0.1:0")
	require.NoError(t, err)
	inner := peer
	if delaying, ok := peer.(*delayingConn); ok {
		inner = delaying.packetConn
	}
	to := inner.(*packetConn).PacketConn.(net.Conn).LocalAddr().(*net.UDPAddr).AddrPort()
	m.BasePort = int(to.Port())
	app, err := m.Join(1, began).ListenPacket("127.0.0.1:0")
	require.NoError(t, err)
	defer app.Close()
	_, err = app.WriteToUDPAddrPort(nil, netip.AddrPortFrom(to.Addr(), to.Port()-1))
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
