package sim

import (
	"net/netip"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/netmodel"
)

const (
	// ListenPort is where Resolve expects a host's main process.
	ListenPort = 7400
	// MaxPacketBytes is the most that a Socket sends at once.
	MaxPacketBytes = netmodel.MTU - netmodel.UDPHeaderBytes

	firstFreePort = 32768
	// routerTime is how long a router takes to answer a request for a mapping.
	routerTime = 20 * time.Millisecond
)

// homeIP is what every host behind NAT takes for its own address.
var homeIP = netip.AddrFrom4([4]byte{192, 168, 1, 2})

// Public addresses are numbered from 240.0.0.0, where no real host is.
func ipOf(n int) netip.Addr {
	return netip.AddrFrom4([4]byte{240, byte(n >> 16), byte(n >> 8), byte(n)})
}

func (w *World) hostsAt(ip netip.Addr) []*Host {
	if !ip.Is4() {
		return nil
	}
	b := ip.As4()
	if n := int(b[1])<<16 | int(b[2])<<8 | int(b[3]); b[0] == 240 && n < len(w.addresses) {
		return w.addresses[n]
	}
	return nil
}

// renumber gives the host the public address of others with its name, or else a new one.
func (h *Host) renumber(namesakes []*Host) {
	w := h.world
	w.addresses[h.ip] = slices.DeleteFunc(w.addresses[h.ip], func(other *Host) bool { return other == h })
	if len(namesakes) > 0 {
		h.ip = namesakes[0].ip
	} else {
		h.ip, w.addresses = len(w.addresses), append(w.addresses, nil)
	}
	w.addresses[h.ip] = append(w.addresses[h.ip], h)
	h.router = netmodel.Router{Kind: h.config.NAT}
}

// Resolve turns a host's Addr, or an address in digits, into one that a Socket can send to.
func (p *Process) Resolve(addr string) (netip.AddrPort, bool) {
	if hosts := p.host.world.listeners[addr]; len(hosts) > 0 {
		return netip.AddrPortFrom(ipOf(hosts[0].ip), ListenPort), true
	}
	parsed, err := netip.ParseAddrPort(addr)
	return parsed, err == nil
}

// Socket sends and receives UDP packets. Each crosses the sender's router and uplink, the path,
// and the receiver's downlink and router, and any of those may drop it.
type Socket struct {
	process *Process
	port    uint16
	// waited is how long the last packet lay in the kernel.
	waited  time.Duration
	receive func(from netip.AddrPort, payload any)
}

// ListenPacket opens a socket, which lasts as long as the process. It replaces any other on the
// port, and 0 is a free one. receive is called as each packet arrives, and must not change it.
func (p *Process) ListenPacket(port uint16, receive func(from netip.AddrPort, packet []byte)) *Socket {
	return p.listen(port, func(from netip.AddrPort, payload any) {
		if packet, ok := payload.([]byte); ok {
			receive(from, packet)
		}
	})
}

func (p *Process) listen(port uint16, receive func(from netip.AddrPort, payload any)) *Socket {
	h := p.host
	for port == 0 {
		h.lastPort = firstFreePort | (h.lastPort + 1)
		if h.sockets[h.lastPort] == nil {
			port = h.lastPort
		}
	}
	s := &Socket{process: p, port: port, receive: receive}
	h.sockets[port], p.sockets = s, append(p.sockets, s)
	return s
}

func (s *Socket) close() {
	if sockets := s.process.host.sockets; sockets[s.port] == s {
		delete(sockets, s.port)
	}
}

// LocalAddr is the socket's address as its own host knows it.
func (s *Socket) LocalAddr() netip.AddrPort {
	if h := s.process.host; h.router.Kind == netmodel.Open {
		return netip.AddrPortFrom(ipOf(h.ip), s.port)
	}
	return netip.AddrPortFrom(homeIP, s.port)
}

// RequestMapping asks the host's router to open the socket's port for a time. A router that
// grants none never answers.
func (s *Socket) RequestMapping(lease time.Duration, granted func(public netip.AddrPort)) {
	if h := s.process.host; h.router.Map(h.shard.now, s.port, lease) {
		s.process.After(routerTime, func() { granted(netip.AddrPortFrom(ipOf(h.ip), s.port)) })
	}
}

// RequestMapping is that of the socket on which a peer listens.
func (p *Process) RequestMapping(lease time.Duration, granted func(public netip.AddrPort)) {
	(&Socket{process: p, port: ListenPort}).RequestMapping(lease, granted)
}

// MappedAddr is the address that the host's router grants a peer, or empty.
func (h *Host) MappedAddr() string {
	if h.router.Kind != netmodel.Mapping {
		return ""
	}
	return netip.AddrPortFrom(ipOf(h.ip), ListenPort).String()
}

// Send sends a packet, which the caller must not change afterwards. One over MaxPacketBytes is lost.
func (s *Socket) Send(to netip.AddrPort, packet []byte) { s.send(to, len(packet), packet) }

// send reports whether the packet left the host.
func (s *Socket) send(to netip.AddrPort, bytes int, payload any) bool {
	h := s.process.host
	if s.process.dead || bytes > MaxPacketBytes {
		return false
	}
	h.traffic.PacketsOut++
	bytes += netmodel.UDPHeaderBytes
	from := netip.AddrPortFrom(ipOf(h.ip), h.router.Out(h.shard.now, s.port, to))
	left, ok := h.upload(bytes)
	if !ok {
		return false
	}
	targets := h.world.hostsAt(to.Addr())
	i := slices.IndexFunc(targets, h.reaches)
	if i < 0 || h.config.BlocksUDP || targets[i].config.BlocksUDP || h.loses(targets[i], left) {
		return true
	}
	target := targets[i]
	h.disturb(left+h.flight(target), func() event {
		c := &call{}
		c.fire = func() { target.land(from, to.Port(), c.due, payload) }
		return event{host: target, call: c, inbound: true, packetBytes: int32(bytes)}
	})
	return true
}

func (h *Host) land(from netip.AddrPort, port uint16, at time.Duration, payload any) {
	port, ok := h.router.In(h.shard.now, from, port)
	if s := h.sockets[port]; ok && s != nil {
		s.waited = h.shard.now - at
		s.receive(from, payload)
	}
}

// BlockUDP sets HostConfig.BlocksUDP from now on.
func (h *Host) BlockUDP() { h.config.BlocksUDP = true }
