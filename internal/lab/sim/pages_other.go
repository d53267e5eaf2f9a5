//go:build !linux

package sim

// UseHugePages does something only on Linux.
func UseHugePages(int) {}
