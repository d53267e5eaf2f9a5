package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
)

// scope is from how far away an address can be dialled.
type scope uint8

const (
	thisMachine scope = iota
	privateNetwork
	everywhere
)

// reserved are the ranges, beside the private ones, that the internet does not route: carriers' NAT, examples, tests and the unused.
var reserved = []netip.Prefix{
	netip.MustParsePrefix("100.64.0.0/10"), netip.MustParsePrefix("192.0.0.0/24"), netip.MustParsePrefix("192.0.2.0/24"),
	netip.MustParsePrefix("198.18.0.0/15"), netip.MustParsePrefix("198.51.100.0/24"), netip.MustParsePrefix("203.0.113.0/24"),
	netip.MustParsePrefix("240.0.0.0/4"),
}

func scopeOf(ip netip.Addr) scope {
	switch {
	case ip.IsLoopback():
		return thisMachine
	case !ip.IsGlobalUnicast() || ip.IsPrivate() || slices.ContainsFunc(reserved, func(p netip.Prefix) bool { return p.Contains(ip) }):
		return privateNetwork
	}
	return everywhere
}

func beyondRouters(ip netip.Addr) bool { return ip.Is4() && scopeOf(ip) == everywhere }

// Private reports whether HOST:PORT is known to stand for no IPv4 address on the internet, and so for no router's outside.
func Private(ctx context.Context, addr string) bool {
	all, err := lookUpAll(ctx, addr)
	return err == nil && !slices.ContainsFunc(all, func(a netip.AddrPort) bool { return beyondRouters(a.Addr()) })
}

// remoteIP is zero for a connection that is not over IP.
func remoteIP(conn net.Conn) netip.Addr {
	addr, _ := conn.RemoteAddr().(*net.TCPAddr)
	return addr.AddrPort().Addr().Unmap()
}

// MetInternet is closed once a peer of the ring has shaken hands from an IPv4 address on the internet. Until then the ring
// may lie within one machine or one private network, and has no use for a router.
func (l *Loop) MetInternet() <-chan struct{} { return l.metInternet }

// notePeerAt is called on the loop.
func (l *Loop) notePeerAt(ip netip.Addr) {
	select {
	case <-l.metInternet:
	default:
		if beyondRouters(ip) {
			close(l.metInternet)
		}
	}
}

// ListenBesideSocket makes a started loop that has no Config.Listen accept connections, at the port of its datagrams, and gives that.
// It must return before Close is called.
func (l *Loop) ListenBesideSocket() (port uint16, err error) {
	var conn net.Conn
	if l.socket != nil {
		conn, _ = l.socket.conn.(net.Conn)
	}
	if conn == nil {
		return 0, errors.New("the peer has no socket for UDP")
	}
	port = conn.LocalAddr().(*net.UDPAddr).AddrPort().Port()
	listener, err := l.config.Network.Listen(fmt.Sprint(":", port))
	if err != nil {
		return 0, err
	}
	l.workers.Go(func() { l.accept(listener) })
	l.workers.Go(func() {
		<-l.ctx.Done()
		listener.Close()
	})
	return port, nil
}
