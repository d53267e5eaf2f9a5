package wan

import (
	"bytes"
	"encoding/binary"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/netmodel"
)

const (
	// Each frame goes out behind its sender's node, its size, the time, and how long it takes.
	headerBytes = 4 + 4 + 8 + 8
	// clockSlack keeps a host whose clock is behind from hearing a peer lose its power.
	clockSlack = 100 * time.Millisecond
)

// conn allows one reader and one writer at a time, as TLS does. An accepted one learns its paths
// from its first read, which must come before any write. Deadlines do not end a delay; Close does.
type conn struct {
	net.Conn
	network *Network
	in      *path
	out     *outflow
	closed  chan struct{}
	closing sync.Once

	// unread has come from the socket, and left is how much of the current frame is still to give.
	unread bytes.Buffer
	left   int
	// lag is the least that a frame has taken by the two ends' clocks, which need not agree.
	lag   time.Duration
	alarm *time.Timer
}

func (n *Network) wrap(inner net.Conn) *conn {
	n.links.Add(1)
	return &conn{Conn: inner, network: n, closed: make(chan struct{}), out: newOutflow(inner, n), lag: forever}
}

func (c *conn) Close() error {
	c.closing.Do(func() {
		c.network.links.Add(-1)
		close(c.closed)
		_ = c.SetReadDeadline(time.Unix(1, 0)) // ends a read, while the socket stays open to send the rest
		c.out.close()
	})
	return nil
}

func (c *conn) Write(data []byte) (int, error) {
	if c.out.path == nil {
		return 0, errors.New("the other end has not said who it is")
	}
	if err := c.out.write(data); err != nil {
		return 0, err
	}
	return len(data), nil
}

func (c *conn) Read(into []byte) (n int, err error) {
	for c.left == 0 && len(into) > 0 {
		if err := c.awaitFrame(into); err != nil {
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

// awaitFrame returns when the other end's next frame is due.
func (c *conn) awaitFrame(scratch []byte) error {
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
		c.out.path, c.in = n.world.path(n.node, far), n.world.path(far, n.node)
	}
	sent, takes := time.Duration(binary.LittleEndian.Uint64(header[8:])), time.Duration(binary.LittleEndian.Uint64(header[16:]))
	c.lag = min(c.lag, c.network.now()-sent)
	size := int(binary.LittleEndian.Uint32(header[4:]))
	if !c.sleep(sent+c.lag+takes) || !c.download(netmodel.PacketBytes(size)) {
		return net.ErrClosed
	}
	c.left = size
	return nil
}

// download waits for packets to cross the downlink. If that is full, they come again a round trip later.
func (c *conn) download(bytes int) bool {
	for n := c.network; ; {
		now := n.now()
		through, ok := n.download(now, bytes)
		if ok {
			n.upload(now, netmodel.AckBytes(bytes))
			return c.sleep(through)
		}
		if !c.sleep(now + max(c.in.RTT(), time.Millisecond)) {
			return false
		}
	}
}

// ended holds back the end of a connection for as long as the network would.
func (c *conn) ended(err error) error {
	select {
	case <-c.closed:
		return net.ErrClosed
	default:
	}
	if c.in != nil {
		now := c.network.now()
		if opens := c.in.opens(now + clockSlack); opens > now+clockSlack {
			now = opens
		}
		c.sleep(c.in.opens(now) + c.in.flight())
	}
	return err
}

// sleep reports false if the connection was closed first.
func (c *conn) sleep(until time.Duration) bool {
	wait := until - c.network.now()
	if wait <= 0 {
		return true
	}
	if c.alarm == nil {
		c.alarm = time.NewTimer(wait)
	} else {
		c.alarm.Reset(wait)
	}
	select {
	case <-c.alarm.C:
		return true
	case <-c.closed:
		return false
	}
}
