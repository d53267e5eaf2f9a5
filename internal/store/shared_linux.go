package store

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// These are in linux/fiemap.h and linux/fs.h.
const (
	fiemapRequest = 0xc020660b
	extentShared  = 0x2000
)

// fiemap has room for one extent.
type fiemap struct {
	start, length           uint64
	flags, mapped, count, _ uint32
	_                       [5]uint64
	extentFlags             uint32
	_                       [3]uint32
}

// isSharedAt reports whether a snapshot or another file holds the same room as a byte of this one. Btrfs and XFS can say.
func isSharedAt(fd uintptr, offset uint64) bool {
	m := fiemap{start: offset, length: 1, count: 1}
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, fd, fiemapRequest, uintptr(unsafe.Pointer(&m)))
	return errno == 0 && m.mapped == 1 && m.extentFlags&extentShared != 0
}
