package peer

import "time"

// Usage is what a process has used since it started. It is zero where the system does not say.
type Usage struct {
	CPU time.Duration
	// WrittenBytes have gone to the disk, or will.
	WrittenBytes uint64
}

func usedCPU() (used time.Duration, known bool) {
	used = ProcessUsage().CPU
	return used, used > 0
}
