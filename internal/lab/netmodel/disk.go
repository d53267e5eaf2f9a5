package netmodel

import (
	"math/rand/v2"
	"time"
)

// stallShare of a slow disk's syncs stall.
const stallShare = 0.01

// SlowDisk is what a disk adds to the time of a sync. The zero SlowDisk adds nothing.
type SlowDisk struct {
	// BytesPerSecond is how fast it writes, or 0 for no limit.
	BytesPerSecond float64
	// Stall is how long one sync in a hundred waits, as for a memory card that is erasing.
	Stall time.Duration
}

// Extra draws the added time of a sync of so many bytes.
func (d SlowDisk) Extra(bytes int, random *rand.Rand) (extra time.Duration) {
	if d.BytesPerSecond > 0 {
		extra = time.Duration(float64(bytes) / d.BytesPerSecond * float64(time.Second))
	}
	if d.Stall > 0 && random.Float64() < stallShare {
		extra += d.Stall
	}
	return extra
}
