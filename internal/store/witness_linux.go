package store

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// VolatileDir gives a directory of this user's that no snapshot of a disk includes, or "".
func VolatileDir() string {
	base := cmp.Or(os.Getenv("RUNTIME_DIRECTORY"), "/dev/shm")
	var system unix.Statfs_t
	if unix.Statfs(base, &system) != nil || system.Type != unix.TMPFS_MAGIC {
		return ""
	}
	dir := filepath.Join(base, fmt.Sprintf("ringcohort-%d", os.Geteuid()))
	_ = os.Mkdir(dir, 0o700)
	var found unix.Stat_t
	if unix.Lstat(dir, &found) != nil || found.Mode != unix.S_IFDIR|0o700 || int(found.Uid) != os.Geteuid() {
		return ""
	}
	return dir
}

func sinceBoot() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // or it is 0
	return time.Duration(now.Nano())
}
