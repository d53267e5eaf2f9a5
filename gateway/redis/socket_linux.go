package redis

import (
	"io"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

func socketOf(conn net.Conn) (s socket) {
	system, ok := conn.(syscall.Conn)
	if !ok {
		return s
	}
	if raw, err := system.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				s.sinceData, s.sinceAck = time.Duration(info.Last_data_recv)*time.Millisecond, time.Duration(info.Last_ack_recv)*time.Millisecond
				switch s.unacknowledged = info.Unacked > 0; info.State {
				case unix.BPF_TCP_CLOSE_WAIT:
					s.end = io.EOF
				case unix.BPF_TCP_CLOSE:
					s.end = syscall.ECONNRESET
				}
			}
		})
	}
	return s
}
