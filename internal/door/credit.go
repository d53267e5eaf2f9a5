//go:build !js

package door

import (
	"bytes"
	"context"
	"net/netip"
	"sync"
	"time"
)

// A Retry proves a caller's address, and costs it a round trip. So a few callers at a time are served unproved. Each is
// sent fewer bytes than it has sent, which a browser's greeting of two packets pays for. All others get a Retry, so
// forged packets can take away that saving, and nothing else.

const (
	packetBytes = 1232
	// maxHeld bounds the packets that wait for one caller's credit. QUIC takes the rest for lost.
	maxHeld = 4
	// One in unprovedParts of a door's places may go to unproved callers.
	unprovedParts = 8
)

// credit limits what is sent to unproved addresses.
type credit struct {
	send func([]byte, netip.AddrPort)
	// At most limit accounts are unproved. Each that stays so lasts for life, or while it has a connection.
	limit int
	life  time.Duration

	mu       sync.Mutex
	unproved map[netip.AddrPort]*account
	// proved counts the other addresses' connections, which a packet in their name must not slow.
	proved map[netip.AddrPort]int
}

type account struct {
	bytes int
	held  [][]byte
	began time.Time
	// served is set once it has been spared a Retry. conn then ends with its connection, and done is closed by a finished handshake.
	served bool
	conn   context.Context
	done   <-chan struct{}
}

func newCredit(send func([]byte, netip.AddrPort), places int, life time.Duration) *credit {
	return &credit{send: send, limit: places / unprovedParts, life: life, unproved: map[netip.AddrPort]*account{}, proved: map[netip.AddrPort]int{}}
}

// earn counts a packet that has come.
func (c *credit) earn(data []byte, from netip.AddrPort) {
	const longHeader = 0x80
	c.mu.Lock()
	defer c.mu.Unlock()
	a := c.accountOf(from)
	if a == nil && data[0]&longHeader != 0 && c.proved[from] == 0 && c.makeRoom() {
		a = &account{began: time.Now()}
		c.unproved[from] = a
	}
	if a != nil {
		a.bytes += len(data)
		c.pay(a, from)
	}
}

func (c *credit) makeRoom() bool {
	for addr := range c.unproved {
		if a := c.accountOf(addr); a != nil && time.Since(a.began) >= c.life && (a.conn == nil || a.conn.Err() != nil) {
			delete(c.unproved, addr)
		}
	}
	return len(c.unproved) < c.limit
}

// accountOf is nil for an address that has none, or has proved itself by now.
func (c *credit) accountOf(addr netip.AddrPort) *account {
	a := c.unproved[addr]
	if a == nil {
		return nil
	}
	select {
	case <-a.done:
		c.prove(a.conn, addr)
		return nil
	default:
		return a
	}
}

// prove lifts an address's limit for as long as a connection lasts.
func (c *credit) prove(conn context.Context, addr netip.AddrPort) {
	if a := c.unproved[addr]; a != nil {
		for _, data := range a.held {
			c.send(data, addr)
		}
		delete(c.unproved, addr)
	}
	c.proved[addr]++
	context.AfterFunc(conn, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.proved[addr]--; c.proved[addr] == 0 {
			delete(c.proved, addr)
		}
	})
}

func (c *credit) pay(a *account, to netip.AddrPort) {
	for ; len(a.held) > 0 && len(a.held[0]) < a.bytes; a.held = a.held[1:] {
		a.bytes -= len(a.held[0])
		c.send(a.held[0], to)
	}
}

// spend sends a packet, as soon as its address has paid for it.
func (c *credit) spend(data []byte, to netip.AddrPort) {
	c.mu.Lock()
	a := c.accountOf(to)
	if a != nil && len(a.held) < maxHeld {
		a.held = append(a.held, bytes.Clone(data))
		c.pay(a, to)
	}
	if c.mu.Unlock(); a == nil {
		c.send(data, to)
	}
}

// spare reports whether a new caller may do without a Retry, which it may once, if it has paid for the first answer.
func (c *credit) spare(addr netip.AddrPort) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	a := c.accountOf(addr)
	if a == nil || a.served || a.bytes <= packetBytes {
		return false
	}
	a.served, a.began = true, time.Now()
	return true
}

// connect notes a new connection. It reports false for an unproved one that has no account to limit it.
func (c *credit) connect(conn context.Context, addr netip.AddrPort, proved bool) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	a := c.accountOf(addr)
	if proved {
		c.prove(conn, addr)
	} else if a != nil {
		a.conn = conn
	}
	return proved || a != nil
}

// proveBy has the end of a connection's handshake prove its address.
func (c *credit) proveBy(done <-chan struct{}, addr netip.AddrPort) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if a := c.unproved[addr]; a != nil && a.conn != nil {
		a.done = done
	}
}
