//go:build cgo && linux && !android

package peer

/*
#include <malloc.h>

static void map_from(int bytes) {
#ifdef M_MMAP_THRESHOLD
	mallopt(M_MMAP_THRESHOLD, bytes);
#endif
}
*/
import "C"

// largeBlockBytes is far more than a table's usual block.
const largeBlockBytes = 256 << 10

// returnLargeBlocks has the C library give a large block back when it is freed. Pebble reads large values
// into such blocks, and glibc would otherwise keep each thread's most, which came to 200 MB.
func returnLargeBlocks() { C.map_from(largeBlockBytes) }
