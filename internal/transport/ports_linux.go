package transport

import "syscall"

// sharePort lets a listener take a connection's port, which Linux otherwise refuses. See ListenBesideSocket.
func sharePort(_, _ string, conn syscall.RawConn) error {
	return conn.Control(func(fd uintptr) {
		_ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1) // the connection works without it
	})
}
