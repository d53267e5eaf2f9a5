//go:build unix

package store

import (
	"io/fs"
	"syscall"
)

// takenBytes is the room that a file takes on its disk.
func takenBytes(info fs.FileInfo) uint64 {
	const blockBytes = 512
	return uint64(info.Sys().(*syscall.Stat_t).Blocks) * blockBytes
}
