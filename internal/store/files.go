package store

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// files is the file system as Pebble sees it. Pebble cannot outlive a log that finds the disk full,
// and says nothing of a file that it could not delete.
type files struct {
	vfs.FS
	fence   *Fence
	ballast *ballast
	// freshLogs makes Pebble's attempts to reuse a log delete it instead.
	freshLogs atomic.Bool

	mu        sync.Mutex
	undeleted map[string]error
}

// withRoom gives up ballast until an act finds room.
func (f *files) withRoom(act func() error) error {
	for {
		if err := f.fence.pass(act); !errors.Is(err, syscall.ENOSPC) || !f.ballast.shed() {
			return err
		}
	}
}

func (f *files) open(open func() (vfs.File, error)) (vfs.File, error) {
	var file vfs.File
	if err := f.withRoom(func() (err error) { file, err = open(); return err }); err != nil {
		return nil, err
	}
	return roomyFile{file, f}, nil
}

func (f *files) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.open(func() (vfs.File, error) { return f.FS.Create(name, category) })
	if err == nil && strings.HasPrefix(f.PathBase(name), "MANIFEST-") { // Pebble names it in a marker before it syncs the directory
		if err := syncDir(f.FS, f.PathDir(name)); err != nil {
			return nil, errors.Join(err, file.Close())
		}
	}
	return file, err
}

func (f *files) Lock(name string) (io.Closer, error) {
	lock, err := f.FS.Lock(name)
	if err != nil {
		return nil, err
	}
	unlock := closeFunc(sync.OnceValue(lock.Close))
	f.fence.holds(func() { _ = unlock() })
	return unlock, nil
}

type closeFunc func() error

func (f closeFunc) Close() error { return f() }

func (f *files) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if !f.freshLogs.Load() {
		return f.open(func() (vfs.File, error) { return f.FS.ReuseForWrite(old, name, category) })
	}
	if err := f.Remove(old); err != nil {
		return nil, err
	}
	return f.Create(name, category)
}

func (f *files) Rename(old, name string) error {
	return f.withRoom(func() error { return f.FS.Rename(old, name) })
}

func (f *files) Remove(name string) error {
	err := f.fence.pass(func() error { return f.FS.Remove(name) })
	f.ballast.fill() // before another program takes the room
	f.mu.Lock()
	defer f.mu.Unlock()
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		delete(f.undeleted, name)
	} else {
		f.undeleted[name] = err
	}
	return err
}

func (f *files) Unwrap() vfs.FS { return f.FS }

// retryDeletions gives the errors of the files that still cannot be deleted.
func (f *files) retryDeletions() (failed []error) {
	f.mu.Lock()
	names := slices.Sorted(maps.Keys(f.undeleted))
	f.mu.Unlock()
	for _, name := range names {
		if err := f.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			failed = append(failed, err)
		}
	}
	return failed
}

type roomyFile struct {
	vfs.File
	files *files
}

func (f roomyFile) Write(data []byte) (written int, err error) {
	err = f.files.ballast.use(uint64(len(data)), func() error {
		return f.files.withRoom(func() error {
			n, err := f.File.Write(data[written:])
			written += n
			return err
		})
	})
	return written, err
}

func (f roomyFile) Preallocate(offset, length int64) error {
	return f.files.ballast.use(uint64(length), func() error { return f.File.Preallocate(offset, length) })
}
