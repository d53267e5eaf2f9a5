//go:build linux && !android && (amd64 || arm64)

package logfs

import (
	"errors"
	"io"
	"os"
	"sync"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// A direct log keeps these promises of an ordinary file:
//
//   - A full disk shows at Write, where the store can make room and try again. So Write takes no byte until its room
//     is set aside, and only ext4 is used, which needs no more room to overwrite.
//   - A sync covers every earlier write. A durable write covers only itself, so it stands for a sync only if
//     all that came before it has had one.
//   - A disk that hangs holds up only the caller. So each call that touches the file is one that the runtime hears of.

const (
	pageBytes   = 4 << 10
	bufferBytes = 256 << 10
)

var zeros = sync.OnceValue(newBuffer)

func newBuffer() []byte {
	b := make([]byte, bufferBytes+pageBytes)
	return b[-uintptr(unsafe.Pointer(&b[0]))%pageBytes:][:bufferBytes]
}

func wholePages(bytes int) int { return (bytes + pageBytes - 1) &^ (pageBytes - 1) }

type directLog struct {
	vfs.File
	fd    int
	queue *queue
	// buffer has the held bytes from offset on, which is at a page's start, and then zeros.
	buffer []byte
	held   int
	offset int64
	// The file has room up to reserved. Up to filled it has been written, so that a write there changes no metadata.
	reserved, filled int64
	// synced is whether all that the file has been given is durable.
	synced bool
}

// direct gives the file as it is, unless the system has all that a direct log needs.
func direct(file vfs.File) vfs.File {
	fd := int(file.Fd())
	var disk unix.Statfs_t
	if unix.Fstatfs(fd, &disk) != nil || disk.Type != unix.EXT4_SUPER_MAGIC || disk.Bsize > pageBytes {
		return file
	}
	info, statErr := file.Stat()
	flags, err := unix.FcntlInt(uintptr(fd), unix.F_GETFL, 0)
	if errors.Join(statErr, err, file.Preallocate(0, pageBytes)) != nil {
		return file
	}
	q := takeQueue()
	if q == nil {
		return file
	}
	if _, err := unix.FcntlInt(uintptr(fd), unix.F_SETFL, flags|unix.O_DIRECT); err != nil {
		q.release()
		return file
	}
	return &directLog{File: file, fd: fd, queue: q, buffer: newBuffer(), filled: info.Size()}
}

func (l *directLog) Preallocate(offset, length int64) (err error) {
	for err = unix.EINTR; errors.Is(err, unix.EINTR); {
		err = l.File.Preallocate(offset, length)
	}
	if err == nil && offset <= l.reserved {
		l.reserved = max(l.reserved, offset+length)
	}
	return os.NewSyscallError("fallocate", err)
}

func (l *directLog) Write(data []byte) (taken int, err error) {
	if end := l.offset + int64(wholePages(l.held+len(data))); end > l.reserved {
		err = l.Preallocate(l.reserved, end-l.reserved)
	}
	for err == nil && taken < len(data) {
		n := copy(l.buffer[l.held:], data[taken:])
		if taken, l.held = taken+n, l.held+n; taken < len(data) {
			err = l.spill()
		}
	}
	return taken, err
}

// spill writes what is held, with no sync.
func (l *directLog) spill() error {
	err := l.writeAt(l.buffer[:wholePages(l.held)], l.offset)
	if err == nil {
		l.keepLastPage()
	}
	return err
}

func (l *directLog) writeAt(pages []byte, at int64) error {
	for l.synced = false; len(pages) > 0; {
		n, err := unix.Pwrite(l.fd, pages, at)
		switch {
		case errors.Is(err, unix.EINTR):
			continue
		case err != nil:
			return os.NewSyscallError("pwrite", err)
		case n == 0:
			return io.ErrShortWrite
		}
		pages, at = pages[n:], at+int64(n)
		l.filled = max(l.filled, at)
	}
	return nil
}

// keepLastPage follows a write of all that is held. A page that is partly used will be written again.
func (l *directLog) keepLastPage() {
	whole := l.held &^ (pageBytes - 1)
	rest := copy(l.buffer, l.buffer[whole:l.held])
	clear(l.buffer[rest:l.held])
	l.offset, l.held = l.offset+int64(whole), rest
}

func (l *directLog) SyncData() error {
	pages := l.buffer[:wholePages(l.held)]
	end := l.offset + int64(len(pages))
	small, grows := l.synced && len(pages) > 0, end > l.filled
	if small && !grows {
		if done, err := l.queue.writeDurably(l.fd, pages, l.offset); err != nil {
			return err
		} else if done {
			l.keepLastPage()
			return nil
		}
	}
	if err := l.spill(); err != nil {
		return err
	}
	if small && grows && len(pages) < bufferBytes/4 { // zeros would double the bytes of a log that grows in large steps
		if err := l.writeAt(zeros()[:min(bufferBytes, l.reserved-end)&^(pageBytes-1)], end); err != nil {
			return err
		}
	}
	err := l.File.SyncData()
	l.synced = err == nil
	return err
}

func (l *directLog) Sync() error {
	if err := l.spill(); err != nil {
		return err
	}
	return l.File.Sync()
}

// SyncTo is a hint for the page cache.
func (l *directLog) SyncTo(int64) (fullSync bool, err error) { return false, nil }

func (l *directLog) Close() error {
	if l.queue == nil {
		return os.ErrClosed
	}
	l.queue.release()
	err := l.spill()
	l.fd, l.queue = -1, nil
	return errors.Join(err, l.File.Close())
}
