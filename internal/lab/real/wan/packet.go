package wan

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/scenario"
	"github.com/lanternfield/ringcohort/internal/transport"
)

const (
	// Each datagram goes out behind its sender's node, and how long it waits on the uplink.
	packetHeaderBytes = 4 + 8
	// maxArrived stands for a socket's buffer.
	maxArrived = 4096
)

// packetConn loses each datagram by itself, at the receiver. It allows one reader at a time.
type packetConn struct {
	transport.PacketConn
	network *Network
	// hosts are where an app may write. Peers only ever reply.
	hosts  map[netip.Addr]bool
	buffer [2 * packetBytes]byte
	paths  map[uint32]*path
}

// delayingConn delays them too, which costs each two more wake-ups.
type delayingConn struct {
	*packetConn
	arrived chan packet
	closed  chan struct{}
}

type packet struct {
	data []byte
	from netip.AddrPort
}

// ListenPacket implements transport.PacketNetwork.
func (n *Network) ListenPacket(addr string) (_ transport.PacketConn, err error) {
	c := &packetConn{network: n, paths: map[uint32]*path{}}
	if n.node >= len(n.world.Classes) {
		if c.hosts, err = n.world.HostIPs(); err != nil {
			return nil, err
		}
	}
	if c.PacketConn, err = transport.Internet.ListenPacket(addr); err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(n.world.Links, func(l scenario.Link) bool { return l != scenario.Link{Loss: l.Loss} }) {
		return c, nil
	}
	d := &delayingConn{c, make(chan packet, maxArrived), make(chan struct{})}
	go d.hold()
	return d, nil
}

func (c *packetConn) WriteToUDPAddrPort(data []byte, to netip.AddrPort) (int, error) {
	n := c.network
	if c.hosts != nil && (!c.hosts[to.Addr().Unmap()] || int(to.Port()) < n.world.BasePort) {
		return 0, fmt.Errorf("%s is not an address of this run", to)
	}
	now := n.now()
	stamped := binary.LittleEndian.AppendUint32(make([]byte, 0, packetHeaderBytes+len(data)), uint32(n.node))
	stamped = binary.LittleEndian.AppendUint64(stamped, uint64(n.depart(now, len(data))-now))
	_, err := c.PacketConn.WriteToUDPAddrPort(append(stamped, data...), to)
	return len(data), err
}

// receive gives the next datagram that gets through, which is good until the next call, and how
// long it should still take.
func (c *packetConn) receive() (packet, time.Duration, error) {
	for n := c.network; ; {
		size, from, err := c.PacketConn.ReadFromUDPAddrPort(c.buffer[:])
		if errors.Is(err, net.ErrClosed) {
			return packet{}, 0, err
		}
		if size < packetHeaderBytes {
			continue
		}
		far, queued := binary.LittleEndian.Uint32(c.buffer[:]), time.Duration(binary.LittleEndian.Uint64(c.buffer[4:]))
		if c.paths[far] == nil {
			c.paths[far] = n.world.path(int(far), n.node)
		}
		if in, leaves := c.paths[far], n.now()+queued; in.opens(leaves) == leaves && !in.loses(1) {
			return packet{c.buffer[packetHeaderBytes:size], from}, queued + in.flight(), nil
		}
	}
}

func (c *packetConn) ReadFromUDPAddrPort(into []byte) (int, netip.AddrPort, error) {
	p, _, err := c.receive()
	return copy(into, p.data), p.from, err
}

func (c *delayingConn) hold() {
	defer close(c.closed)
	for {
		p, wait, err := c.receive()
		if err != nil {
			return
		}
		p.data = slices.Clone(p.data)
		time.AfterFunc(wait, func() {
			select {
			case c.arrived <- p:
			default:
			}
		})
	}
}

func (c *delayingConn) ReadFromUDPAddrPort(into []byte) (int, netip.AddrPort, error) {
	select {
	case p := <-c.arrived:
		return copy(into, p.data), p.from, nil
	case <-c.closed:
		return 0, netip.AddrPort{}, net.ErrClosed
	}
}
