package netmodel

import (
	"maps"
	"net/netip"
	"time"
)

// NAT is a kind of router.
type NAT uint8

// The kinds of router.
const (
	// Open changes nothing and lets everything in.
	Open NAT = iota
	// Mapping is Punchable, and also opens a port to anyone if it is asked to.
	Mapping
	// Punchable gives a socket one outer port, and lets in whoever the socket has sent to.
	Punchable
	// Symmetric gives a socket another outer port for each address that it sends to.
	Symmetric
)

const (
	// FlowLife is the silence after which a router forgets a flow.
	FlowLife = 30 * time.Second

	// Routers deal out ports that hosts do not choose for their own sockets.
	firstOuterPort = 10000
	outerPorts     = 20000
)

// Router translates and filters one host's datagrams. The zero Router is Open.
type Router struct {
	Kind NAT

	// outer has the outer port for an inner one, and inner the reverse for each remote address.
	outer, inner map[flow]binding
	// opened has the end of each granted port's lease. Such a port has one number on both sides.
	opened  map[uint16]time.Duration
	dealt   int
	sweepAt int
}

type flow struct {
	port   uint16
	remote netip.AddrPort
}

type binding struct {
	port    uint16
	expires time.Duration
}

// Out gives the outer port of a packet that leaves from an inner one.
func (r *Router) Out(now time.Duration, port uint16, to netip.AddrPort) uint16 {
	if r.Opened(now, port) {
		return port
	}
	if len(r.inner) >= r.sweepAt {
		r.sweep(now)
	}
	b, known := r.outer[r.outerKey(port, to)]
	if !known || b.expires <= now {
		r.dealt++
		b.port = uint16(firstOuterPort + r.dealt%outerPorts)
	}
	r.refresh(now, port, b.port, to)
	return b.port
}

// In gives the inner port of a packet that comes to an outer one, or false if it is dropped.
func (r *Router) In(now time.Duration, from netip.AddrPort, port uint16) (inner uint16, ok bool) {
	if r.Opened(now, port) {
		return port, true
	}
	b, known := r.inner[flow{port, from}]
	if !known || b.expires <= now {
		return 0, false
	}
	r.refresh(now, b.port, port, from)
	return b.port, true
}

// Opened reports whether anyone may reach a port.
func (r *Router) Opened(now time.Duration, port uint16) bool {
	expires, granted := r.opened[port]
	return r.Kind == Open || granted && now < expires
}

// Map asks for a port to be opened for a time, and reports whether it was.
func (r *Router) Map(now time.Duration, port uint16, lease time.Duration) bool {
	if r.Kind != Mapping {
		return false
	}
	if r.opened == nil {
		r.opened = map[uint16]time.Duration{}
	}
	r.opened[port] = now + lease
	return true
}

func (r *Router) outerKey(port uint16, remote netip.AddrPort) flow {
	if r.Kind == Symmetric {
		return flow{port, remote}
	}
	return flow{port: port}
}

func (r *Router) refresh(now time.Duration, inner, outer uint16, remote netip.AddrPort) {
	r.outer[r.outerKey(inner, remote)] = binding{outer, now + FlowLife}
	r.inner[flow{outer, remote}] = binding{inner, now + FlowLife}
}

func (r *Router) sweep(now time.Duration) {
	if r.inner == nil {
		r.outer, r.inner = map[flow]binding{}, map[flow]binding{}
	}
	lapsed := func(_ flow, b binding) bool { return b.expires <= now }
	maps.DeleteFunc(r.outer, lapsed)
	maps.DeleteFunc(r.inner, lapsed)
	r.sweepAt = 2*len(r.inner) + 64
}
