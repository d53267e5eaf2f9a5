//go:build amd64 || arm64

package nap

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

type kernelTimer struct {
	file  *os.File
	raw   syscall.RawConn
	ended chan struct{}
}

// New gives a timer of the kernel's, or a Plain one if it can get none.
func New(ring func()) Timer {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return Plain(ring)
	}
	t := &kernelTimer{file: os.NewFile(uintptr(fd), "timer"), ended: make(chan struct{})}
	if t.raw, err = t.file.SyscallConn(); err != nil || t.file.SetReadDeadline(time.Time{}) != nil { // the poller has refused it
		_ = t.file.Close()
		return Plain(ring)
	}
	go func() {
		defer close(t.ended)
		_ = t.raw.Read(func(uintptr) bool { // setting it clears it, so it need never be read
			ring()
			return false
		})
	}()
	return t
}

func (t *kernelTimer) Reset(wait time.Duration) bool {
	return t.raw.Control(func(fd uintptr) {
		due := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(wait, 1)))} // 0 would unset it
		_, _, _ = syscall.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&due)), 0, 0, 0)
	}) == nil
}

func (t *kernelTimer) Stop() bool {
	err := t.file.Close()
	<-t.ended
	return err == nil
}

// WakeMonitor is for a goroutine that has long kept its thread busy. On one thread, only the runtime's
// monitor then notices that sockets and timers are ready, and it sleeps until an ordinary system call.
func WakeMonitor() { _, _, _ = syscall.Syscall(syscall.SYS_GETPID, 0, 0, 0) }
