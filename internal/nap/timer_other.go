//go:build !(linux && (amd64 || arm64))

package nap

// New is Plain on this system.
func New(ring func()) Timer { return Plain(ring) }

// WakeMonitor has nothing to do where every timer and system call wakes it.
func WakeMonitor() {}
