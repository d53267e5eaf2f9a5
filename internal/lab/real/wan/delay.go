package wan

import (
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/lanternfield/ringcohort/internal/nap"
)

// maxArrived stands for a socket's buffer.
const maxArrived = 4096

// fewHeld are cheaper to move up than to allocate again.
const fewHeld = 32

// grain is the shortest wait that is worth a sleep. On a real network most packets wait only for their own time on the uplink,
// and sleeping for that would wake a peer twice for each.
const grain = 2 * time.Millisecond

// coarsen rounds a shorter wait up or down by lot, which keeps the mean.
func coarsen(wait time.Duration) time.Duration {
	switch {
	case wait >= grain:
		return wait
	case rand.N(grain) < wait:
		return grain
	}
	return 0
}

// delayingConn holds each datagram until it is due.
type delayingConn struct {
	*packetConn
	socket io.Closer
	timer  nap.Timer
	bell   nap.Bell
	closed chan struct{}
	// due is when the packet last read would have come on a machine with time to spare.
	due time.Time

	holding sync.Mutex
	// held is in order of due, and the timer is set for armed.
	held  []held
	armed time.Time
	// spare is the buffer of the packet last read.
	spare []byte
}

type held struct {
	packet
	due time.Time
	// landed is set once it is on the downlink.
	landed bool
}

func delaying(c *packetConn) *delayingConn {
	d := &delayingConn{packetConn: c, socket: c, bell: nap.NewBell(), closed: make(chan struct{})}
	newTimer := nap.Plain // clients share a process, which is seldom asleep
	if n := c.network; n.node < len(n.world.Classes) {
		newTimer, d.socket = nap.New, pollEvery(c.PacketConn, n.world.leastFlight()*3/4)
	}
	d.timer = newTimer(d.bell.Ring)
	go d.holdAll()
	return d
}

func (m *Map) leastFlight() time.Duration {
	least := forever
	for i := range m.Links {
		least = min(least, m.Links[i].Model().RTT/2)
	}
	return least
}

func (c *delayingConn) Close() error { return c.socket.Close() }

func (c *delayingConn) holdAll() {
	defer close(c.closed)
	defer c.timer.Stop()
	for {
		p, wait, err := c.receive()
		if err != nil {
			return
		}
		now := time.Now()
		c.holding.Lock()
		if len(c.held) < maxArrived || c.held[maxArrived-1].due.After(now) {
			p.data, c.spare = append(c.spare[:0], p.data...), nil
			c.hold(held{packet: p, due: now.Add(coarsen(wait))})
			c.arm()
		}
		c.holding.Unlock()
	}
}

func (c *delayingConn) hold(h held) {
	c.held = slices.Insert(c.held, sort.Search(len(c.held), func(i int) bool { return c.held[i].due.After(h.due) }), h)
}

func (c *delayingConn) arm() {
	if len(c.held) > 0 && !c.held[0].due.Equal(c.armed) {
		c.armed = c.held[0].due
		if wait := time.Until(c.armed); wait > 0 {
			c.timer.Reset(wait)
		} else {
			c.bell.Ring()
		}
	}
}

// take reads a packet that has come all the way, or sets the timer for the next.
func (c *delayingConn) take(into []byte) (size int, from netip.AddrPort, ok bool) {
	c.holding.Lock()
	defer c.holding.Unlock()
	for now := time.Now(); len(c.held) > 0 && !c.held[0].due.After(now); {
		h := c.held[0]
		if c.held[0], c.armed = (held{}), (time.Time{}); len(c.held) > fewHeld {
			c.held = c.held[1:]
		} else { // most often, and then it keeps its room
			c.held = slices.Delete(c.held, 0, 1)
		}
		if h.landed {
			c.due, c.spare = h.due, h.data
			return copy(into, h.data), h.from, true
		}
		if wait, ok := c.land(&h.packet); ok {
			c.hold(held{packet: h.packet, due: h.due.Add(wait), landed: true})
		}
	}
	c.arm()
	return 0, from, false
}

func (c *delayingConn) ReadFromUDPAddrPort(into []byte) (int, netip.AddrPort, error) {
	for {
		if size, from, ok := c.take(into); ok {
			return size, from, nil
		}
		select {
		case <-c.bell:
		case <-c.closed:
			return 0, netip.AddrPort{}, net.ErrClosed
		}
	}
}

func (c *delayingConn) Waited() time.Duration { return max(time.Since(c.due), 0) }
