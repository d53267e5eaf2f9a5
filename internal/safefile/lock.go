package safefile

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"
)

const (
	lockRetry = 20 * time.Millisecond
	// mostStaleLocks in a row show a file system that does not number its files steadily.
	mostStaleLocks = 100
)

// ErrLocked is in the error of a lock that someone else held for the whole wait.
var ErrLocked = errors.New("in use by another process")

// Lock excludes other processes, and other callers in this one. The system frees it if its
// process dies, so a lock file that is left behind blocks nobody.
type Lock struct{ file *flock.Flock }

// DirLock is the file by which a directory is locked.
const DirLock = "lock"

// LockDir locks a directory that exists, by the file "lock" in it. A wait of 0 tries once.
func LockDir(dir string, wait time.Duration) (*Lock, error) {
	return acquire(dir, filepath.Join(dir, DirLock), wait)
}

// LockFile locks a file, which need not exist, under all the names that links give it.
func LockFile(path string, wait time.Duration) (*Lock, error) {
	target, err := Resolve(path)
	if err != nil {
		return nil, err
	}
	return acquire(path, filepath.Join(filepath.Dir(target), "."+filepath.Base(target)+".lock"), wait)
}

func acquire(what, path string, wait time.Duration) (*Lock, error) {
	deadline := time.Now().Add(wait)
	for stale := 0; ; {
		_, absent := os.Lstat(path)
		file := flock.New(path, flock.SetPermissions(Public))
		locked, err := file.TryLock()
		if IsUnsupported(err) {
			if err = ErrNoLocks; absent != nil { // one that was there may be held from another machine
				os.Remove(path)
			}
		}
		if err != nil {
			return nil, cannot("lock", what, err)
		}
		if locked && isCurrent(file) {
			return &Lock{file}, Adopt(path)
		}
		file.Close()
		if stale++; !locked {
			stale = 0
		} else if stale == mostStaleLocks {
			return nil, cannot("lock", what, ErrNoLocks)
		}
		if !locked && !time.Now().Before(deadline) {
			return nil, fmt.Errorf("%s is %w", what, ErrLocked)
		}
		time.Sleep(lockRetry)
	}
}

// isCurrent is false if the last holder removed the file between our opening and our locking it.
func isCurrent(file *flock.Flock) bool {
	held, err := file.Stat()
	if err != nil {
		return false
	}
	named, err := os.Stat(file.Path())
	return err == nil && os.SameFile(held, named)
}

// Close frees the lock and removes its file. It may be called again.
func (l *Lock) Close() error {
	if l.file.Locked() {
		os.Remove(l.file.Path())
	}
	return l.file.Close()
}
