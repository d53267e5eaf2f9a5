package wan

import (
	"bytes"
	"encoding/binary"
	"errors"
	"net"
	"sync"
	"time"
)

const (
	// Each write goes out behind its sender's node, its size, the time, and how long it takes.
	headerBytes = 4 + 4 + 8 + 8
	// A writer waits once the uplink is this far behind, so that connections take turns on it.
	maxBacklog = 5 * time.Millisecond
	// clockSlack keeps a host whose clock is behind from hearing a peer lose its power.
	clockSlack = 100 * time.Millisecond
)

// conn allows one reader and one writer at a time, as TLS does. An accepted one learns its paths
// from its first read, which must come before any write. Deadlines do not end a delay; Close does.
type conn struct {
	net.Conn
	network *Network
	out, in *path
	closed  chan struct{}
	closing sync.Once

	lastWrite  time.Duration
	writeAlarm alarm

	// unread has come from the socket, and left is how much of the current write is still to give.
	unread bytes.Buffer
	left   int
	// lag is the least that a write has taken by the two ends' clocks, which need not agree.
	lag       time.Duration
	readAlarm alarm
}

func (n *Network) wrap(inner net.Conn) *conn {
	n.links.Add(1)
	return &conn{Conn: inner, network: n, closed: make(chan struct{}), lastWrite: -forever, lag: forever}
}

func (c *conn) Close() error {
	c.closing.Do(func() {
		c.network.links.Add(-1)
		close(c.closed)
	})
	return c.Conn.Close()
}

// Write hides that the other end has gone, which only Read may tell, once the news could have come.
func (c *conn) Write(data []byte) (int, error) {
	if c.out == nil {
		return 0, errors.New("the other end has not said who it is")
	}
	now := c.network.now()
	leaves := c.network.depart(now, len(data))
	if leaves-now > maxBacklog {
		c.sleep(&c.writeAlarm, leaves-maxBacklog)
		now = c.network.now()
	}
	arrives := c.out.arrival(leaves, len(data), now-c.lastWrite)
	c.lastWrite = now

	header := binary.LittleEndian.AppendUint32(make([]byte, 0, headerBytes+len(data)), uint32(c.network.node))
	header = binary.LittleEndian.AppendUint32(header, uint32(len(data)))
	header = binary.LittleEndian.AppendUint64(header, uint64(now))
	header = binary.LittleEndian.AppendUint64(header, uint64(arrives-now))
	if _, err := c.Conn.Write(append(header, data...)); errors.Is(err, net.ErrClosed) {
		return 0, err
	}
	return len(data), nil
}

func (c *conn) Read(into []byte) (n int, err error) {
	for c.left == 0 && len(into) > 0 {
		if err := c.awaitWrite(into); err != nil {
			return 0, c.ended(err)
		}
	}
	into = into[:min(len(into), c.left)]
	if c.unread.Len() > 0 {
		n, err = c.unread.Read(into)
	} else if n, err = c.Conn.Read(into); err != nil {
		err = c.ended(err)
	}
	c.left -= n
	return n, err
}

// awaitWrite returns when the other end's next write is due.
func (c *conn) awaitWrite(scratch []byte) error {
	for c.unread.Len() < headerBytes {
		n, err := c.Conn.Read(scratch)
		if err != nil {
			return err
		}
		c.unread.Write(scratch[:n])
	}
	header := c.unread.Next(headerBytes)
	if c.in == nil {
		far, n := int(binary.LittleEndian.Uint32(header)), c.network
		c.out, c.in = n.world.path(n.node, far), n.world.path(far, n.node)
	}
	sent, takes := time.Duration(binary.LittleEndian.Uint64(header[8:])), time.Duration(binary.LittleEndian.Uint64(header[16:]))
	c.lag = min(c.lag, c.network.now()-sent)
	if !c.sleep(&c.readAlarm, sent+c.lag+takes) {
		return net.ErrClosed
	}
	c.left = int(binary.LittleEndian.Uint32(header[4:]))
	return nil
}

// ended holds back the end of a connection for as long as the network would.
func (c *conn) ended(err error) error {
	if c.in != nil {
		now := c.network.now()
		if opens := c.in.opens(now + clockSlack); opens > now+clockSlack {
			now = opens
		}
		c.sleep(&c.readAlarm, c.in.opens(now)+c.in.flight())
	}
	return err
}

// alarm is a timer that is made at its first use, and then kept.
type alarm struct{ *time.Timer }

// sleep reports false if the connection was closed first.
func (c *conn) sleep(a *alarm, until time.Duration) bool {
	wait := until - c.network.now()
	if wait <= 0 {
		return true
	}
	if a.Timer == nil {
		a.Timer = time.NewTimer(wait)
	} else {
		a.Reset(wait)
	}
	select {
	case <-a.C:
		return true
	case <-c.closed:
		return false
	}
}
