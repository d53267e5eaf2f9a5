//go:build unix

package peer

import (
	"runtime"
	"syscall"
	"time"
)

// ProcessUsage is this process's. Only Linux counts its writes in sectors: others count the calls.
func ProcessUsage() (u Usage) {
	const sectorBytes = 512
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for bad arguments
	if u.CPU = time.Duration(usage.Utime.Nano() + usage.Stime.Nano()); runtime.GOOS == "linux" || runtime.GOOS == "android" {
		u.WrittenBytes = sectorBytes * uint64(usage.Oublock)
	}
	return u
}
