//go:build cgo && linux && !android

package peer

/*
#define _GNU_SOURCE
#include <malloc.h>
#include <pthread.h>
#include <sys/resource.h>

static int limited(int resource) {
	struct rlimit limit;
	return getrlimit(resource, &limit) == 0 && limit.rlim_cur != RLIM_INFINITY;
}

// glibc gives each thread an arena of 64 MiB and a stack of 8 MiB. Little of either is used, but all of it counts
// against `ulimit -v`, and the stack against `ulimit -d`. This must run before Go starts its first thread.
__attribute__((constructor)) static void fit_threads(void) {
#ifdef M_ARENA_MAX
	if (limited(RLIMIT_AS)) {
		mallopt(M_ARENA_MAX, 1);
	}
#endif
	pthread_attr_t small;
	if ((limited(RLIMIT_AS) || limited(RLIMIT_DATA)) && pthread_attr_init(&small) == 0) {
		pthread_attr_setstacksize(&small, 256 << 10);
		pthread_setattr_default_np(&small);
		pthread_attr_destroy(&small);
	}
}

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
