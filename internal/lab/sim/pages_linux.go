package sim

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// UseHugePages asks for huge pages under the next bytes of the heap, since a large world spends a
// third of its time translating addresses. Go has no setting for that, so this marks allocations
// that it never touches, and frees them for the heap to use again.
func UseHugePages(bytes int) {
	const piece = 64 << 20
	var pieces [][]byte
	for range bytes / piece {
		pieces = append(pieces, make([]byte, piece))
	}
	for _, room := range pieces {
		_ = unix.Madvise(room, unix.MADV_HUGEPAGE) // a refusal costs only speed
	}
	runtime.GC()
}
