//go:build linux && !android && (amd64 || arm64)

package logfs

import (
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// queue hands the kernel one write at a time. See io_submit(2).
type queue struct {
	context uintptr
	// bell is an eventfd, which the runtime's poller watches through rung.
	bell int
	rung syscall.RawConn
}

// request and outcome are the kernel's iocb and io_event.
type request struct {
	_                     uint64
	_, writeFlags         uint32
	operation, _          uint16
	fd                    uint32
	address, bytes, at, _ uint64
	flags, bell           uint32
}

type outcome struct{ _, _, result, _ int64 }

const operationWrite, flagBell = 1, 1

// spare has the queues of closed logs. The kernel takes tens of milliseconds to end one, for which all writes would wait.
var spare struct {
	sync.Mutex
	queues []*queue
}

// takeQueue gives nil if the system has none to give.
func takeQueue() *queue {
	spare.Lock()
	defer spare.Unlock()
	if len(spare.queues) == 0 {
		return newQueue()
	}
	q := spare.queues[0]
	spare.queues = spare.queues[1:]
	return q
}

func (q *queue) release() {
	spare.Lock()
	defer spare.Unlock()
	spare.queues = append(spare.queues, q)
}

func newQueue() *queue {
	bell, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil
	}
	q, file := &queue{bell: bell}, os.NewFile(uintptr(bell), "written")
	if q.rung, err = file.SyscallConn(); err == nil && file.SetReadDeadline(time.Time{}) == nil { // or the poller has refused it
		if _, _, errno := syscall.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&q.context)), 0); errno == 0 {
			return q
		}
	}
	_ = file.Close()
	return nil
}

// writeDurably reports false, with no error, if the kernel took only part of the write or none, and has no more to do with it.
func (q *queue) writeDurably(fd int, pages []byte, at int64) (done bool, err error) {
	var pinned runtime.Pinner
	defer pinned.Unpin()
	pinned.Pin(&pages[0])
	write := &request{
		operation: operationWrite, writeFlags: unix.RWF_DSYNC, fd: uint32(fd), flags: flagBell, bell: uint32(q.bell),
		address: uint64(uintptr(unsafe.Pointer(&pages[0]))), bytes: uint64(len(pages)), at: uint64(at),
	}
	if taken, _, _ := syscall.Syscall(unix.SYS_IO_SUBMIT, q.context, 1, uintptr(unsafe.Pointer(&write))); taken != 1 {
		return false, nil
	}
	var ended outcome
	var errno syscall.Errno
	err = q.rung.Read(func(uintptr) bool { // each ring wakes the poller, so the bell need never be read
		var count uintptr
		var noWait syscall.Timespec
		count, _, errno = syscall.RawSyscall6(unix.SYS_IO_GETEVENTS, q.context, 0, 1, uintptr(unsafe.Pointer(&ended)), uintptr(unsafe.Pointer(&noWait)), 0)
		return count != 0 && errno != syscall.EINTR // it is interrupted only if it found none
	})
	if errno == 0 && ended.result < 0 {
		errno = syscall.Errno(-ended.result)
	}
	if errno != 0 {
		return false, os.NewSyscallError("write", errno)
	}
	return ended.result == int64(len(pages)), err
}
