//go:build darwin || freebsd || netbsd

package store

import "golang.org/x/sys/unix"

// systemBirth joins the birth time, which copying tools can set here, to the inode's number, which they cannot. It is
// unknown on FAT and on networks, which make both up.
func systemBirth(fd uintptr) (uint64, error) {
	switch system, err := fileSystemOf(int(fd)); system {
	case "apfs", "hfs", "ufs", "ffs", "zfs", "tmpfs":
	default:
		return 0, err
	}
	var stat unix.Stat_t
	if err := unix.Fstat(int(fd), &stat); err != nil {
		return 0, err
	}
	return uint64(stat.Btim.Nano()) + stat.Ino, nil
}
