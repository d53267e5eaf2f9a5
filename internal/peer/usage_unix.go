//go:build unix

package peer

import (
	"io/fs"
	"runtime"
	"syscall"
	"time"
)

const sectorBytes = 512

// ProcessUsage is this process's. Only Linux counts its writes in sectors: others count the calls.
func ProcessUsage() (u Usage) {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for bad arguments
	if u.CPU = time.Duration(usage.Utime.Nano() + usage.Stime.Nano()); runtime.GOOS == "linux" || runtime.GOOS == "android" {
		u.WrittenBytes = sectorBytes * uint64(usage.Oublock)
	}
	return u
}

// takenBytes is the room that a file takes, which may be more or less than its length.
func takenBytes(info fs.FileInfo) uint64 {
	if stat, ok := info.Sys().(*syscall.Stat_t); ok {
		return sectorBytes * uint64(stat.Blocks)
	}
	return uint64(info.Size())
}
