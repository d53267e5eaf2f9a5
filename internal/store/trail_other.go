//go:build !linux

package store

func moveTrail(uintptr, uint64, uint64) {}

func trailOf(uintptr) uint64 { return 0 }
