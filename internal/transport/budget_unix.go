//go:build linux || darwin

package transport

import (
	"math"
	"syscall"
)

func processLimits() Machine {
	limit := func(resource int) int64 {
		var l syscall.Rlimit
		if syscall.Getrlimit(resource, &l) != nil {
			return math.MaxInt64
		}
		return int64(min(l.Cur, math.MaxInt64))
	}
	// The runtime reserves about a gigabyte of addresses for its own tables, which the heap can never have.
	reserved := procBytes("/proc/self/status", "VmSize") - procBytes("/proc/self/status", "VmData")
	return Machine{Files: limit(syscall.RLIMIT_NOFILE), MemoryBytes: min(limit(syscall.RLIMIT_DATA), limit(syscall.RLIMIT_AS)-reserved)}
}
