package safefile

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
)

// Shares, FAT drives and containers refuse steps that a local disk allows. A step that is only a precaution
// is then left out. One that safety needs fails before anything has changed, with the remedy in its error.

// ErrMounted is in the error for a file that is mounted by itself, as in a container.
var ErrMounted = errors.New("it is mounted by itself, so it cannot be replaced whole: mount its directory instead")

// ErrExposed is in the error for a secret that its file system would show to every user.
var ErrExposed = errors.New("its file system would let every user read it: choose another place, " +
	"or mount this one privately (umask=077 for FAT, file_mode=0600 for SMB, metadata for WSL)")

// ErrNoLocks is in the error of a lock that its file system cannot give to anyone.
var ErrNoLocks = errors.New("its file system has no locks, which keep two programs from changing it at once: " +
	"move it to a local disk, or mount the share with locks")

func isAny(err error, kinds ...error) bool {
	return slices.ContainsFunc(kinds, func(kind error) bool { return errors.Is(err, kind) })
}

// IsFull reports whether an error says that a disk has no room, or none for this user or folder.
func IsFull(err error) bool { return isFullOn(runtime.GOOS, err) || isWriteToRepeat(err) }

// A full btrfs can refuse a write with EAGAIN while a snapshot is made. From a lock, that means that another holds it.
func isWriteToRepeat(err error) bool {
	failed, ok := errors.AsType[*fs.PathError](err)
	return ok && failed.Op == "write" && errors.Is(failed, syscall.EAGAIN)
}

// Go maps none of Windows's own codes to ENOSPC.
func isFullOn(system string, err error) bool {
	const handleDiskFull, diskFull, diskQuotaExceeded syscall.Errno = 39, 112, 1295
	return isAny(err, syscall.ENOSPC, syscall.EDQUOT) || system == "windows" && isAny(err, handleDiskFull, diskFull, diskQuotaExceeded)
}

// IsUnsupported reports whether the error of a sync or a lock says that its file system has no such thing.
func IsUnsupported(err error) bool {
	return isAny(err, errors.ErrUnsupported, syscall.EINVAL, syscall.EBADF, syscall.ENOLCK)
}

// IfSupported drops the error of a sync that its file system does not have. One that was tried and failed stays.
func IfSupported(err error) error {
	if IsUnsupported(err) {
		return nil
	}
	return err
}

func remedy(err error) string {
	switch {
	case IsFull(err):
		return "; free some space there, or choose another place"
	case errors.Is(err, syscall.EROFS):
		return "; mount its directory for writing, or choose another place"
	case errors.Is(err, syscall.EFBIG):
		return "; choose a place that takes larger files (FAT ends at 4 GB), or raise `ulimit -f`"
	case errors.Is(err, fs.ErrPermission):
		return "; run this as a user who may write to its directory, or choose another place"
	}
	return ""
}

// cannot names the user's file, and not the draft or the lock that the system refused.
func cannot(verb, path string, err error) error {
	if refusal, ok := errors.AsType[syscall.Errno](err); ok {
		err = refusal
	}
	return fmt.Errorf("cannot %s %s: %w%s", verb, path, err, remedy(err))
}

// Explain adds the remedy to a failed write to a file of Scratch or OpenWorking. Other errors stay as they are.
func Explain(err error) error {
	switch failed, ok := errors.AsType[*fs.PathError](err); {
	case !ok || failed.Op != "write":
		return err
	case strings.HasPrefix(filepath.Base(failed.Path), scratchPrefix):
		return fmt.Errorf("%w; %s", err, scratchRemedy)
	}
	return fmt.Errorf("%w%s", err, remedy(err))
}
