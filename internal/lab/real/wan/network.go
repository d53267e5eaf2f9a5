package wan

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/netmodel"
	"github.com/lanternfield/ringcohort/internal/lab/plan"
	"github.com/lanternfield/ringcohort/internal/transport"
)

// These are TCP's first and last waits for the answer to a dial.
const synTimeout, lastSynTimeout = time.Second, time.Minute

// Network is one node's transport.Network.
type Network struct {
	world                   *Map
	node                    int
	zero                    time.Time
	own                     plan.Network
	sent, received, packets atomic.Uint64
	links                   atomic.Int64

	mu       sync.Mutex
	up, down netmodel.Line
}

// Steady gives a time a monotonic reading, so that waits counted from it ignore the wall clock's steps.
func Steady(t time.Time) time.Time {
	now := time.Now()
	return now.Add(t.Sub(now))
}

// Join gives a node's view of the network. The scenario's time counts from zero.
func (m *Map) Join(node int, own plan.Network, zero time.Time) *Network {
	link := m.link(node).Model()
	return &Network{world: m, node: node, own: own, zero: Steady(zero), up: link.Up(), down: link.Down()}
}

// Bytes counts what has crossed the node's link, with headers, resends and acknowledgements sent.
func (n *Network) Bytes() (sent, received uint64) { return n.sent.Load(), n.received.Load() }

// Packets counts those that it has sent, likewise.
func (n *Network) Packets() uint64 { return n.packets.Load() }

// Links counts the node's open connections.
func (n *Network) Links() uint64 { return uint64(n.links.Load()) }

func (n *Network) now() time.Duration { return time.Since(n.zero) }

// Listen implements transport.Network.
func (n *Network) Listen(addr string) (net.Listener, error) {
	inner, err := transport.TCP.Listen(addr)
	if err != nil {
		return nil, err
	}
	return listener{inner, n}, nil
}

type listener struct {
	net.Listener
	network *Network
}

func (l listener) Accept() (net.Conn, error) {
	inner, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.network.wrap(inner), nil
}

// Dial implements transport.Network. It reaches only the hosts of the layout.
func (n *Network) Dial(ctx context.Context, addr string) (net.Conn, error) {
	far, ok := n.world.peerAt(n.world.named(addr))
	if !ok {
		return nil, fmt.Errorf("%s is not an address of this run", addr)
	}
	out, in := n.world.path(n.node, far), n.world.path(far, n.node)
	at := n.now()
	for wait := synTimeout; wait < lastSynTimeout && (!out.passes(at) || !in.passes(at)); wait *= 2 {
		at += wait
	}
	if wait := at + out.flight() + in.flight() - n.now(); wait > 0 {
		select {
		case <-ctx.Done():
			return nil, &net.OpError{Op: "dial", Net: "tcp", Err: ctx.Err()}
		case <-time.After(wait):
		}
	}
	inner, err := transport.TCP.Dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	c := n.wrap(inner)
	c.out.path, c.in = out, in
	return c, nil
}

// upload queues a packet on the uplink, and reports false if that is full.
func (n *Network) upload(now time.Duration, bytes int) (left time.Duration, ok bool) {
	n.packets.Add(uint64((bytes + netmodel.MTU - 1) / netmodel.MTU))
	return n.cross(n.up.Send, &n.sent, now, bytes)
}

func (n *Network) download(now time.Duration, bytes int) (through time.Duration, ok bool) {
	return n.cross(n.down.Receive, &n.received, now, bytes)
}

func (n *Network) cross(line func(time.Duration, int) (time.Duration, bool), total *atomic.Uint64, now time.Duration, bytes int) (time.Duration, bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	at, ok := now, true
	if now >= 0 || !n.world.FreeWarmUp {
		at, ok = line(now, bytes)
	}
	if ok {
		total.Add(uint64(bytes))
	}
	return at, ok
}
