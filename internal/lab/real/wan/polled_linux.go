package wan

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lanternfield/ringcohort/internal/nap"
	"github.com/lanternfield/ringcohort/internal/transport"
)

// A packet is not due for half a round trip, so its real arrival need wake nobody. A busy socket is kept out of the
// runtime's poller, and emptied in good time. A delayed packet then costs a peer one wake-up, as a real one does.

const (
	// idleLooks in vain make a socket quiet, and then its next packet does wake the reader.
	idleLooks = 3
	// leastBufferBytes holds what a home's line brings between two looks.
	leastBufferBytes = 4 << 20
)

// polled is the syscall.RawConn of such a socket.
type polled struct {
	syscall.RawConn
	socket *os.File
	gap    time.Duration

	mu sync.Mutex
	// watched is the socket's second file, which is in the poller while it is quiet.
	watched *os.File
}

// pollEvery gives what closes the socket from now on. It leaves alone one that cannot be polled.
func pollEvery(conn transport.PacketConn, gap time.Duration) io.Closer {
	socket, ok := conn.(interface {
		syscall.Conn
		Through(syscall.RawConn)
	})
	if !ok || gap < time.Millisecond {
		return conn
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return conn
	}
	fd, err := duplicate(raw)
	if err != nil {
		return conn
	}
	if bytes, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF); bytes < leastBufferBytes {
		_ = unix.Close(fd)
		return conn
	}
	// These cannot fail on an open socket. The poller takes no file that blocks as it is made.
	_ = unix.SetNonblock(fd, false)
	p := &polled{socket: os.NewFile(uintptr(fd), "socket"), gap: gap}
	_ = unix.SetNonblock(fd, true)
	p.RawConn, _ = p.socket.SyscallConn()
	socket.Through(p)
	_ = conn.Close()
	return p
}

func duplicate(raw syscall.RawConn) (twin int, err error) {
	if raw.Control(func(fd uintptr) { twin, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) }) != nil {
		return 0, net.ErrClosed
	}
	return twin, err
}

func (p *polled) Read(read func(fd uintptr) bool) error {
	for looks, done := 0, false; ; looks++ {
		switch err := p.Control(func(fd uintptr) { done = read(fd) }); {
		case err != nil:
			return net.ErrClosed
		case done || looks >= idleLooks && p.watch(read):
			return nil
		}
		nap.Sleep(p.gap)
	}
}

// watch reports whether it could wait for a packet and read it.
func (p *polled) watch(read func(fd uintptr) bool) bool {
	p.mu.Lock()
	fd, err := duplicate(p.RawConn)
	if err == nil {
		p.watched = os.NewFile(uintptr(fd), "socket")
	}
	p.mu.Unlock()
	if err != nil {
		return false
	}
	defer p.watched.Close()
	raw, err := p.watched.SyscallConn()
	return err == nil && raw.Read(read) == nil
}

func (p *polled) Close() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	_ = p.watched.Close() // it is mostly nil, or closed
	return p.socket.Close()
}
