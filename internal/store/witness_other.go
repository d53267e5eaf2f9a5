//go:build !linux

package store

import "time"

// VolatileDir gives "", since this system has no directory that is known to be only in memory.
func VolatileDir() string { return "" }

func sinceBoot() time.Duration { return 0 }
