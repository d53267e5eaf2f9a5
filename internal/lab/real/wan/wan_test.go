package wan

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/plan"
	"github.com/lanternfield/ringcohort/internal/lab/scenario"
)

const ms = time.Millisecond

func linkOf(rtt time.Duration, mbit float64) scenario.Link {
	return scenario.Link{RTT: scenario.Duration{Duration: rtt}, UpMbit: mbit}
}

// pair is a connection that app node 1 made to peer node 0, whose clock is skew ahead.
type pair struct {
	dialler, acceptor net.Conn
	app               *Network
	addr              string
}

func connect(t testing.TB, m *Map, skew time.Duration) pair {
	zero := time.Now()
	m.Classes, m.Layout = []uint16{0}, Layout{Hosts: []string{"127.0.0.1"}, Slots: 1}
	listener, err := m.Join(0, plan.Network{}, zero.Add(-skew)).Listen("127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	m.BasePort = listener.Addr().(*net.TCPAddr).Port
	p := pair{app: m.Join(1, plan.Network{}, zero), addr: m.Addr(0, 0)}
	p.dialler, err = p.app.Dial(context.Background(), p.addr)
	require.NoError(t, err)
	p.acceptor, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { p.dialler.Close(); p.acceptor.Close() })
	pass(t, p.dialler, p.acceptor)
	return p
}

func pass(t testing.TB, from, to net.Conn) {
	_, err := from.Write([]byte("hello"))
	require.NoError(t, err)
	got := make([]byte, 5)
	_, err = io.ReadFull(to, got)
	require.NoError(t, err)
	require.Equal(t, "hello", string(got))
}

func TestRoundTripIsDelayedWhateverTheClocksSay(t *testing.T) {
	for _, skew := range []time.Duration{0, time.Hour, -time.Hour} {
		p := connect(t, &Map{Links: []scenario.Link{linkOf(60*ms, 0)}}, skew)
		began := time.Now()
		pass(t, p.acceptor, p.dialler)
		pass(t, p.dialler, p.acceptor)
		require.GreaterOrEqual(t, time.Since(began), 60*ms)
	}
}

func TestCappedLossyUplinkDeliversEveryByteInOrder(t *testing.T) {
	link := linkOf(2*ms, 8)
	link.Loss, link.Jitter.Duration = 0.02, 5*ms
	p, sent := connect(t, &Map{Links: []scenario.Link{link}}, 0), make([]byte, 300_000)
	_, _ = rand.Read(sent)
	began := time.Now()
	go func() {
		defer p.dialler.Close()
		for chunk := range slices.Chunk(sent, 7001) {
			_, _ = p.dialler.Write(chunk)
		}
	}()
	got, err := io.ReadAll(p.acceptor)
	require.NoError(t, err)
	require.True(t, bytes.Equal(sent, got))
	require.GreaterOrEqual(t, time.Since(began), 300*ms)
}

func TestOneWayCutHoldsOneDirectionAndEveryDial(t *testing.T) {
	cut := Cut{Span{time.Second, forever}, []int32{0}, "in"}
	p := connect(t, &Map{Links: []scenario.Link{{}}, Cuts: []Cut{cut}}, 0)
	time.Sleep(cut.From - p.app.now())

	pass(t, p.dialler, p.acceptor)
	_, err := p.acceptor.Write([]byte("unheard"))
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(context.Background(), 200*ms)
	defer cancel()
	_, err = p.app.Dial(ctx, p.addr)
	require.True(t, os.IsTimeout(err), "%v", err)
	time.AfterFunc(200*ms, func() { p.dialler.Close() })
	n, err := p.dialler.Read(make([]byte, 100))
	require.Zero(t, n)
	require.ErrorIs(t, err, net.ErrClosed)
}

func TestPeerWithoutPowerIsSilentUntilItReturns(t *testing.T) {
	outage := Outage{Span{time.Second, 1500 * ms}, 0}
	p := connect(t, &Map{Links: []scenario.Link{{}}, Outages: []Outage{outage}}, 0)
	time.Sleep(outage.From - p.app.now())
	p.acceptor.Close()

	for range 3 {
		_, err := p.dialler.Write([]byte("anyone?"))
		require.NoError(t, err)
	}
	_, err := p.dialler.Read(make([]byte, 1))
	require.Error(t, err)
	require.GreaterOrEqual(t, p.app.now(), outage.To)
}

// timeToCarry sends bytes one way.
func timeToCarry(t *testing.T, link scenario.Link, bytes int64) time.Duration {
	p, began := connect(t, &Map{Links: []scenario.Link{link}}, 0), time.Now()
	go func() { _, _ = p.dialler.Write(make([]byte, bytes)) }()
	_, err := io.CopyN(io.Discard, p.acceptor, bytes)
	require.NoError(t, err)
	sent, _ := p.app.Bytes()
	require.Greater(t, float64(sent), 1.035*float64(bytes), "headers count")
	return time.Since(began)
}

func TestTheWindowAndTheDownlinkEachHoldBytesBack(t *testing.T) {
	require.GreaterOrEqual(t, timeToCarry(t, linkOf(80*ms, 0), 100_000), 200*ms, "three flights of a slow start")
	require.GreaterOrEqual(t, timeToCarry(t, scenario.Link{DownMbit: 8}, 300_000), 280*ms)
}

func TestAddressesLeadBackToTheirPeers(t *testing.T) {
	layout := Layout{Hosts: []string{"a", "b", "c"}, BasePort: 8000, Slots: 4}
	for peer := range 11 {
		for moves := range 3 {
			found, ok := layout.peerAt(layout.Addr(peer, moves))
			require.True(t, ok)
			require.Equal(t, peer, found)
		}
	}
	_, ok := layout.peerAt("d:8000")
	require.False(t, ok)
}
