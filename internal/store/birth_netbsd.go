package store

import "golang.org/x/sys/unix"

func fileSystemOf(fd int) (string, error) {
	var system unix.Statvfs_t
	err := unix.Fstatvfs(fd, &system)
	return unix.ByteSliceToString(system.Fstypename[:]), err
}
