package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/lanternfield/ringcohort/internal/datagram"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// maxUnhandled bounds the packets that wait for the loop. Clients move to links if theirs are lost.
	maxUnhandled = 4096

	maxNames = 4096
	nameLife = time.Minute
	// maxResolving bounds the packets that wait for a host's name to be looked up.
	maxResolving = 256
)

// socket is the datagram.Carrier of a client's Caller, or of a public peer's Server.
type socket struct {
	*Loop
	conn      PacketConn
	sealer    *sealer
	caller    *datagram.Caller
	server    *datagram.Server
	unhandled atomic.Int64

	// These belong to the loop.
	scratch   [datagram.MaxBytes]byte
	names     *simplelru.LRU[string, *name]
	resolving int
}

// name is an address with a host's name in it.
type name struct {
	addr    netip.AddrPort
	expires time.Duration
	busy    bool
	waiting [][]byte
}

// openSocket gives nil if the network has no datagrams, or to a peer that only dials out.
func (l *Loop) openSocket() (*socket, error) {
	network, ok := l.config.Network.(PacketNetwork)
	if !ok || l.self.IsPeer() != (l.listener != nil) {
		return nil, nil
	}
	conn, err := network.ListenPacket(l.Addr())
	if err != nil {
		return nil, err
	}
	s := &socket{Loop: l, conn: conn, sealer: newSealer(l.config.Trust, l.self.ID, l.config.Seed)}
	s.names, _ = simplelru.NewLRU[string, *name](maxNames, nil) // fails only for a size below 1
	if l.self.IsPeer() {
		s.server = datagram.NewServer(s, l.config.Grant)
	} else {
		s.caller = datagram.NewCaller(s, l.config.Grant, l.certificate.Leaf.SerialNumber.Uint64(), func(peer wire.Key) { l.machine.LinkDown(peer) })
	}
	return s, nil
}

func (s *socket) readAll() {
	buffer := make([]byte, 2*datagram.MaxBytes)
	for s.ctx.Err() == nil {
		size, addr, err := s.conn.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil || s.unhandled.Load() >= maxUnhandled {
			s.counters.dropped.Add(1)
			continue
		}
		s.counters.bytesIn.Add(uint64(size))
		from, packet, err := s.sealer.open(buffer[:size], s.Elapsed())
		if err != nil {
			continue
		}
		s.unhandled.Add(1)
		s.Post(func() {
			if s.unhandled.Add(-1); s.server != nil {
				s.server.Receive(from, addr.String(), size, packet)
			} else {
				s.caller.Receive(from, packet)
			}
		})
	}
}

// Emit implements datagram.Carrier.
func (s *socket) Emit(to wire.Key, addr string, p *wire.Packet) {
	data := s.sealer.seal(s.scratch[:0], to, p)
	if data == nil {
		return
	}
	if literal, err := netip.ParseAddrPort(addr); err == nil {
		s.write(data, literal)
		return
	}
	n, ok := s.names.Get(addr)
	if !ok {
		n = &name{}
		s.names.Add(addr, n)
	}
	if s.resolving < maxResolving && s.Elapsed() >= n.expires {
		s.resolve(addr, n)
	}
	if n.addr.IsValid() {
		s.write(data, n.addr)
	} else if n.busy && s.resolving < maxResolving {
		n.waiting, s.resolving = append(n.waiting, slices.Clone(data)), s.resolving+1
	}
}

func (s *socket) write(data []byte, to netip.AddrPort) {
	if _, err := s.conn.WriteToUDPAddrPort(data, to); err == nil { // any failure is a lost packet
		s.counters.bytesOut.Add(uint64(len(data)))
	}
}

// resolve looks a name up off the loop. Its old address serves meanwhile.
func (s *socket) resolve(addr string, n *name) {
	n.busy, n.expires = true, s.Elapsed()+nameLife
	s.resolving++
	s.workers.Go(func() {
		found := lookUp(s.ctx, addr)
		s.Post(func() {
			waiting := n.waiting
			n.addr, n.busy, n.waiting, s.resolving = found, false, nil, s.resolving-1-len(waiting)
			for _, data := range waiting {
				s.write(data, found)
			}
		})
	})
}

// lookUp prefers IPv4, as listening on a name does. It gives the zero address on failure.
func lookUp(ctx context.Context, addr string) netip.AddrPort {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	hostName, digits, _ := net.SplitHostPort(addr)
	port, err := strconv.ParseUint(digits, 10, 16)
	if err != nil {
		return netip.AddrPort{}
	}
	all, err := net.DefaultResolver.LookupNetIP(ctx, "ip", hostName)
	if err != nil {
		return netip.AddrPort{}
	}
	first := max(slices.IndexFunc(all, func(ip netip.Addr) bool { return ip.Unmap().Is4() }), 0)
	return netip.AddrPortFrom(all[first].Unmap(), uint16(port))
}

// SendOnLink implements datagram.Carrier.
func (s *socket) SendOnLink(to host.Addr, message []byte) bool {
	k := s.callers[to]
	if s.server != nil && k == nil {
		return false
	}
	frame := signalFrame(signalPing)
	if message != nil {
		frame = append(binary.BigEndian.AppendUint32(nil, uint32(len(message))), message...)
	}
	if k != nil {
		s.transmit(k, frame)
	} else {
		s.sendFrame(to, frame, false)
	}
	return true
}

// Deliver implements datagram.Carrier.
func (s *socket) Deliver(from host.Sender, message []byte) {
	if m, err := wire.Decode(message); err == nil && s.config.Trust.CheckStanding(from.Grant, wire.TimeOf(s.Now())) == nil {
		s.machine.Receive(from, m)
	}
}
