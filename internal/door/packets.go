//go:build !js

package door

import (
	"bytes"
	"net"
	"net/netip"
	"sync"
	"time"
)

// maxWaitingPackets bounds those that QUIC has yet to read. It loses the rest.
const maxWaitingPackets = 1024

type packet struct {
	data []byte
	from netip.AddrPort
}

// packets is QUIC's share of the peer's socket, as a net.PacketConn.
type packets struct {
	send    func([]byte, netip.AddrPort)
	waiting chan packet
	closed  chan struct{}
	closing sync.Once
}

func newPackets(send func([]byte, netip.AddrPort)) *packets {
	return &packets{send: send, waiting: make(chan packet, maxWaitingPackets), closed: make(chan struct{})}
}

func (p *packets) push(data []byte, from netip.AddrPort) {
	select {
	case p.waiting <- packet{bytes.Clone(data), from}:
	default:
	}
}

func (p *packets) ReadFrom(into []byte) (int, net.Addr, error) {
	select {
	case next := <-p.waiting:
		return copy(into, next.data), net.UDPAddrFromAddrPort(next.from), nil
	case <-p.closed:
		return 0, nil, net.ErrClosed
	}
}

func (p *packets) WriteTo(data []byte, to net.Addr) (int, error) {
	p.send(data, addrOf(to))
	return len(data), nil
}

func (p *packets) Close() error {
	p.closing.Do(func() { close(p.closed) })
	return nil
}

// The socket's address, buffers and deadlines are the peer's own. QUIC sets a deadline only to stop, which comes after Close.

func (*packets) LocalAddr() net.Addr              { return &net.UDPAddr{} }
func (*packets) SetReadBuffer(int) error          { return nil }
func (*packets) SetWriteBuffer(int) error         { return nil }
func (*packets) SetDeadline(time.Time) error      { return nil }
func (*packets) SetReadDeadline(time.Time) error  { return nil }
func (*packets) SetWriteDeadline(time.Time) error { return nil }
