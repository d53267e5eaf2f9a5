//go:build linux && !android

package safefile

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// openUnnamed gives a file that goes with its process, however that ends, or nil if dir cannot
// have one.
func openUnnamed(dir string) *os.File {
	if _, err := os.Stat("/proc/self/fd"); err != nil {
		return nil
	}
	file, _ := os.OpenFile(dir, os.O_RDWR|unix.O_TMPFILE, Secret)
	return file
}

func nameUnnamed(file *os.File, name string) error {
	return unix.Linkat(unix.AT_FDCWD, fmt.Sprintf("/proc/self/fd/%d", file.Fd()), unix.AT_FDCWD, name, unix.AT_SYMLINK_FOLLOW)
}

// isMounted is false before Linux 5.8, where only the rename finds it out.
func isMounted(path string) bool {
	var info unix.Statx_t
	return unix.Statx(unix.AT_FDCWD, path, 0, 0, &info) == nil && info.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0
}
