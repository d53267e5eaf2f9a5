//go:build !linux

package store

func isSharedAt(uintptr, uint64) bool { return false }
