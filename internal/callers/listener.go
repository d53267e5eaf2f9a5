// Package callers bounds what a gateway's callers may take of its process, over all of its ports.
// The rest is the gateway's own: without files it can neither note a write nor dial a peer.
package callers

import (
	"errors"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lanternfield/ringcohort/internal/transport"
)

const (
	// ownFiles are for notes, caches and listeners, and for the callers that are being refused.
	ownFiles     = 64
	mostRefusing = 16
	// refusalWait is how long a refusal gets to be read.
	refusalWait = time.Second
	// connectionBytes is about what an idle connection keeps, in buffers and stacks.
	connectionBytes = 64 << 10
)

// Limits is the callers' part of a machine.
type Limits struct {
	connections, refusing *semaphore.Weighted
	// heldBytes bounds held, which is the sum of all accounts. Copies, encodings and garbage come to about three times as much.
	heldBytes int64
	held      atomic.Int64
}

// OfProcess gives the limits that all of a process's gateways share.
var OfProcess = sync.OnceValue(func() *Limits { return On(transport.ThisMachine()) })

// On leaves half of a machine's files to the client's links, which take no more.
func On(m transport.Machine) *Limits {
	connections := min(max(m.Files/2-ownFiles, m.Files/8), m.MemoryBytes/8/connectionBytes)
	return &Limits{connections: semaphore.NewWeighted(connections), refusing: semaphore.NewWeighted(mostRefusing), heldBytes: m.MemoryBytes / 8}
}

// Listen gives the connections that are within the limit. Any other is sent a refusal, and closed.
// That may depend on what the caller has sent, which reads as empty while too many are being refused.
func (l *Limits) Listen(all net.Listener, refusal func(sent io.Reader) []byte) net.Listener {
	return listener{all, l, refusal}
}

type listener struct {
	net.Listener
	limits  *Limits
	refusal func(io.Reader) []byte
}

func (l listener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if l.limits.connections.TryAcquire(1) {
			return admitted{conn, sync.OnceFunc(func() { l.limits.connections.Release(1) })}, nil
		}
		l.refuse(conn)
	}
}

// refuse reads all that the caller sends, since closing with any unread resets the connection and can lose the refusal.
func (l listener) refuse(conn net.Conn) {
	_ = conn.SetDeadline(time.Now().Add(refusalWait))
	if !l.limits.refusing.TryAcquire(1) {
		_, _ = conn.Write(l.refusal(strings.NewReader("")))
		conn.Close()
		return
	}
	go func() {
		defer l.limits.refusing.Release(1)
		defer conn.Close()
		_, _ = conn.Write(l.refusal(io.LimitReader(conn, connectionBytes)))
		_ = closeWrite(conn)
		_, _ = io.Copy(io.Discard, conn)
	}()
}

// admitted gives its place back when it closes.
type admitted struct {
	net.Conn
	release func()
}

func (c admitted) Close() error {
	defer c.release()
	return c.Conn.Close()
}

func (c admitted) CloseWrite() error { return closeWrite(c.Conn) }

func (c admitted) SyscallConn() (syscall.RawConn, error) {
	if socket, ok := c.Conn.(syscall.Conn); ok {
		return socket.SyscallConn()
	}
	return nil, errors.ErrUnsupported
}

func closeWrite(conn net.Conn) error {
	if half, ok := conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return errors.ErrUnsupported
}
