package transport

import (
	"context"
	"errors"
	"math"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

const (
	maxNames = 4096
	// nameLife is short, since a name is resolved only to dial it, or because its address is silent. A failure leaves the old address.
	nameLife = time.Second
	// maxResolving bounds the lookups under way, and the messages that wait for them.
	maxResolving = 256
)

// names looks hosts' names up off the loop.
type names struct {
	loop      *Loop
	known     *simplelru.LRU[string, *name]
	resolving int
}

type name struct {
	addr    netip.AddrPort
	expires time.Duration
	// waiting is not nil during its first lookup.
	waiting []func()
}

func newNames(loop *Loop) *names {
	known, _ := simplelru.NewLRU[string, *name](maxNames, nil) // fails only for a size below 1
	return &names{loop: loop, known: known}
}

// resolve gives the zero address for a name that it has yet to find. An old one serves while it looks again.
func (all *names) resolve(addr string) netip.AddrPort {
	if literal, err := netip.ParseAddrPort(addr); err == nil {
		return unmapped(literal)
	}
	n, ok := all.known.Get(addr)
	if !ok {
		n = &name{}
		all.known.Add(addr, n)
	}
	if l := all.loop; all.resolving < maxResolving && l.Elapsed() >= n.expires {
		if n.expires == 0 {
			n.waiting = []func(){}
		}
		n.expires = math.MaxInt64
		all.resolving++
		l.workers.Go(func() {
			found := lookUp(l.ctx, addr)
			l.Post(func() {
				waiting := n.waiting
				n.waiting, all.resolving = nil, all.resolving-1-len(waiting)
				if n.expires = l.Elapsed() + nameLife; found.IsValid() {
					n.addr = found
				}
				for _, resume := range waiting {
					resume()
				}
			})
		})
	}
	return n.addr
}

// await puts a call off until a name's first lookup ends, and reports false if it did not.
func (all *names) await(addr string, resume func()) bool {
	n, ok := all.known.Peek(addr)
	if !ok || n.waiting == nil || all.resolving >= maxResolving {
		return false
	}
	n.waiting = append(n.waiting, resume)
	all.resolving++
	return true
}

// lookUp prefers IPv4, as listening on a name does, if this machine has a route there. It gives the zero address on failure.
func lookUp(ctx context.Context, addr string) netip.AddrPort {
	all, err := lookUpAll(ctx, addr)
	if err != nil {
		return netip.AddrPort{}
	}
	return all[max(slices.IndexFunc(all, func(a netip.AddrPort) bool { return a.Addr().Is4() && routed(a) }), 0)]
}

// routed sends nothing.
func routed(addr netip.AddrPort) bool {
	conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(addr))
	return err == nil && conn.Close() == nil
}

func lookUpAll(ctx context.Context, addr string) (all []netip.AddrPort, err error) {
	if inPage {
		return nil, errors.ErrUnsupported
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	hostName, digits, _ := net.SplitHostPort(addr)
	port, err := strconv.ParseUint(digits, 10, 16)
	if err != nil {
		return nil, err
	}
	ips, err := net.DefaultResolver.LookupNetIP(ctx, "ip", hostName)
	for _, ip := range ips {
		all = append(all, netip.AddrPortFrom(ip.Unmap(), uint16(port)))
	}
	return all, err
}
