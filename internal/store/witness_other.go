//go:build !linux

package store

// VolatileDir gives "", since this system has no directory that is known to be only in memory.
func VolatileDir() string { return "" }
