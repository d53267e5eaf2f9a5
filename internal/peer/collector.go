package peer

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// Go collects once the heap has doubled. A peer that runs full blocks has little that lives and much that does not, and would
// collect several times a second. So it may gather a second's garbage first, within a bound. A usual peer makes far less
// than its heap in that time, and is left as it was. See journal/beside-etcd-again.md.

const (
	collectEvery     = time.Second
	mostGarbageBytes = 128 << 20
	// garbageShare is how many times smaller than the heap's limit the garbage stays.
	garbageShare = 8
	usualPercent = 100
)

// gcPercent is for a process that has just allocated so many bytes in some time.
func gcPercent(liveBytes, allocatedBytes, limitBytes uint64, took time.Duration) int {
	garbage := min(float64(allocatedBytes)*collectEvery.Seconds()/max(took, time.Millisecond).Seconds(), mostGarbageBytes, float64(limitBytes/garbageShare))
	return max(int(usualPercent*garbage/float64(max(liveBytes, mostGarbageBytes/garbageShare))), usualPercent)
}

// spaceCollections sets the percent after each collection until ctx ends, unless GOGC has set one. It needs no timer.
func spaceCollections(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/gomemlimit:bytes"}}
	last, allocated, percent := time.Now(), uint64(0), usualPercent
	var collected func(struct{})
	collected = func(struct{}) {
		metrics.Read(samples)
		next := usualPercent
		if ctx.Err() == nil {
			next = gcPercent(samples[0].Value.Uint64(), samples[1].Value.Uint64()-allocated, samples[2].Value.Uint64(), time.Since(last))
		}
		if next != percent {
			debug.SetGCPercent(next)
		}
		if last, allocated, percent = time.Now(), samples[1].Value.Uint64(), next; ctx.Err() == nil {
			runtime.AddCleanup(new(*byte), collected, struct{}{})
		}
	}
	runtime.AddCleanup(new(*byte), collected, struct{}{})
}
