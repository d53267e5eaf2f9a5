//go:build darwin || freebsd

package store

import "golang.org/x/sys/unix"

func fileSystemOf(fd int) (string, error) {
	var system unix.Statfs_t
	err := unix.Fstatfs(fd, &system)
	return unix.ByteSliceToString(system.Fstypename[:]), err
}
