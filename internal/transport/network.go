package transport

import (
	"context"
	"net"
	"net/netip"
	"time"
)

// Network makes connections. The lab wraps it to add delay and cuts.
type Network interface {
	Listen(addr string) (net.Listener, error)
	Dial(ctx context.Context, addr string) (net.Conn, error)
}

// PacketNetwork is a Network that carries datagrams too. On any other, all messages take links.
type PacketNetwork interface {
	Network
	ListenPacket(addr string) (PacketConn, error)
}

// PacketConn is a socket for datagrams. A write must not wait for the other end.
type PacketConn interface {
	ReadFromUDPAddrPort(into []byte) (int, netip.AddrPort, error)
	// Waited is how long ago the packet last read came, so that a busy machine is not taken for a full line.
	Waited() time.Duration
	WriteToUDPAddrPort(data []byte, to netip.AddrPort) (int, error)
	Close() error
}

// Internet is the real network, and TCP is that without datagrams.
var (
	Internet PacketNetwork = internet{}
	TCP      Network       = tcp{}
)

type internet struct{ tcp }

// socketBytes lets a socket hold some thousands of packets, where the system allows that.
const socketBytes = 4 << 20

func (internet) ListenPacket(addr string) (PacketConn, error) {
	conn, err := net.ListenPacket("udp", addr)
	if err != nil {
		return nil, err
	}
	udp := conn.(*net.UDPConn)
	_ = udp.SetReadBuffer(socketBytes) // a smaller one only loses more of a burst
	_ = udp.SetWriteBuffer(socketBytes)
	return quietPackets(udp, addr != "")
}

// writePatience is how long a packet waits for a full buffer, where a write cannot be told not to wait at all.
const writePatience = 2 * time.Millisecond

// writeBriefly gives up on a buffer that is full, as it is for seconds with packets for hosts on this subnet that are off.
func writeBriefly(conn *net.UDPConn, data []byte, to netip.AddrPort) (int, error) {
	_ = conn.SetWriteDeadline(time.Now().Add(writePatience)) // these fail only once it is closed
	defer func() { _ = conn.SetWriteDeadline(time.Time{}) }()
	return conn.WriteToUDPAddrPort(data, to)
}

// keepAlive is often enough to hold a home router's mapping open, and lets a phone's radio sleep.
const keepAlive = 45 * time.Second

type tcp struct{}

func (tcp) Listen(addr string) (net.Listener, error) {
	listener, err := (&net.ListenConfig{KeepAlive: keepAlive}).Listen(context.Background(), "tcp", addr)
	if err != nil {
		return nil, err
	}
	return quietListener{listener}, nil
}

type quietListener struct{ net.Listener }

func (l quietListener) Accept() (net.Conn, error) { return quiet(l.Listener.Accept()) }

func (tcp) Dial(ctx context.Context, addr string) (net.Conn, error) {
	return quiet((&net.Dialer{KeepAlive: keepAlive, Control: sharePort}).DialContext(ctx, "tcp", addr))
}
