package store

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// VolatileDir gives a directory of this user's that no snapshot of a disk includes, or "".
func VolatileDir() string { return ownDirIn(volatilePlaces(os.Geteuid())...) }

// volatilePlaces puts /dev/shm last for a user who logs in, since systemd deletes her files there when she logs out.
func volatilePlaces(user int) []string {
	const firstLoginUser = 1000
	switch given := os.Getenv("RUNTIME_DIRECTORY"); {
	case given != "":
		return []string{given}
	case user < firstLoginUser:
		return []string{"/dev/shm"}
	}
	return []string{"/run/lock", "/tmp", "/dev/shm"}
}

// ownDirIn keeps to a directory that exists, since that has the witnesses. Otherwise it makes the first that it can.
func ownDirIn(places ...string) string {
	for _, create := range []bool{false, true} {
		for _, place := range places {
			var system unix.Statfs_t
			if unix.Statfs(place, &system) != nil || system.Type != unix.TMPFS_MAGIC {
				continue
			}
			dir := filepath.Join(place, fmt.Sprintf("ringcohort-%d", os.Geteuid()))
			if create {
				_ = os.Mkdir(dir, 0o700)
			}
			var found unix.Stat_t
			if unix.Lstat(dir, &found) == nil && found.Mode == unix.S_IFDIR|0o700 && int(found.Uid) == os.Geteuid() {
				return dir
			}
		}
	}
	return ""
}

func sinceBoot() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // or it is 0
	return time.Duration(now.Nano())
}
