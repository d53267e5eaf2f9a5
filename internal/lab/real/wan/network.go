package wan

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternfield/ringcohort/internal/transport"
)

// synTimeout is TCP's first wait for the answer to a dial.
const synTimeout = time.Second

// Network is one node's transport.Network.
type Network struct {
	world *Map
	node  int
	zero  time.Time
	sent  atomic.Uint64
	links atomic.Int64

	mu sync.Mutex
	// uplinkFree is when the uplink will have sent all that it has been given.
	uplinkFree time.Duration
}

// Steady gives a time a monotonic reading, so that waits counted from it ignore the wall clock's steps.
func Steady(t time.Time) time.Time {
	now := time.Now()
	return now.Add(t.Sub(now))
}

// Join gives a node's view of the network. The scenario's time counts from zero.
func (m *Map) Join(node int, zero time.Time) *Network {
	return &Network{world: m, node: node, zero: Steady(zero), uplinkFree: -forever}
}

// SentBytes counts what the node has written to all its connections, TLS included.
func (n *Network) SentBytes() uint64 { return n.sent.Load() }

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
	far, ok := n.world.peerAt(addr)
	if !ok {
		return nil, fmt.Errorf("%s is not an address of this run", addr)
	}
	out, in := n.world.path(n.node, far), n.world.path(far, n.node)
	at := n.now()
	for wait := synTimeout; wait < maxRTO && (out.opens(at) > at || in.opens(at) > at || out.loses(2)); wait *= 2 {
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
	c.out, c.in = out, in
	return c, nil
}

// depart queues bytes on the uplink, and says when the last of them leaves. There is no cap in
// the warm-up, or loading a ring's data would take as long as it took its owners.
func (n *Network) depart(now time.Duration, bytes int) time.Duration {
	n.sent.Add(uint64(bytes))
	mbit := n.world.link(n.node).UpMbit
	if mbit == 0 || now < 0 {
		return now
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.uplinkFree = max(now, n.uplinkFree) + time.Duration(float64(8*bytes)/mbit*float64(time.Microsecond))
	return n.uplinkFree
}
