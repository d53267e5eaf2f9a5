//go:build linux && (amd64 || arm64)

package transport

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

// An ordinary system call wakes the runtime's monitor thread in case the call blocks, and that
// then polls every 20 µs until the process is idle again. A peer wakes for single small messages,
// so this would cost it more than the messages do. Calls on these sockets never block.

// quietConn is a connection whose reads and writes the runtime does not hear of.
type quietConn struct {
	net.Conn
	raw syscall.RawConn
}

func quiet(conn net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	raw, err := conn.(syscall.Conn).SyscallConn()
	return &quietConn{conn, raw}, err
}

// whenReady repeats a call until it is not told to wait. await is a RawConn's Read or Write.
func whenReady(await func(func(fd uintptr) bool) error, name string, call func(fd uintptr) (uintptr, syscall.Errno)) (int, error) {
	var n uintptr
	var errno syscall.Errno
	err := await(func(fd uintptr) bool {
		for n, errno = call(fd); errno == syscall.EINTR; {
			n, errno = call(fd)
		}
		return errno != syscall.EAGAIN
	})
	switch {
	case err != nil:
		return 0, err
	case errno != 0:
		return 0, os.NewSyscallError(name, errno)
	}
	return int(n), nil
}

func (c *quietConn) Read(into []byte) (int, error) {
	n, err := whenReady(c.raw.Read, "read", func(fd uintptr) (uintptr, syscall.Errno) {
		n, _, errno := syscall.RawSyscall(syscall.SYS_READ, fd, uintptr(unsafe.Pointer(unsafe.SliceData(into))), uintptr(len(into)))
		return n, errno
	})
	if n == 0 && err == nil && len(into) > 0 {
		return 0, io.EOF
	}
	return n, err
}

func (c *quietConn) Write(data []byte) (written int, err error) {
	for n := 0; written < len(data) && err == nil; written += n {
		rest := data[written:]
		n, err = whenReady(c.raw.Write, "write", func(fd uintptr) (uintptr, syscall.Errno) {
			n, _, errno := syscall.RawSyscall(syscall.SYS_WRITE, fd, uintptr(unsafe.Pointer(&rest[0])), uintptr(len(rest)))
			return n, errno
		})
	}
	return written, err
}
