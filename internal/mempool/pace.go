package mempool

import (
	"cmp"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/txn"
)

// A coordinator sends each block to every voter over home uplinks. If that outlasts their
// timeout they depose it, and each successor tries the same block again, for ever.

const (
	// firstBlockBytes reaches 19 voters in half a second at 10 Mbit/s, and leastBlockBytes does at 5.
	firstBlockBytes = 32 << 10
	leastBlockBytes = 16 << 10
	// blockSlack saved more writes than a longer one, and a flood delays other apps by about four times as much.
	blockSlack = 150 * time.Millisecond
	// maxGrowth bounds how much larger a block may be than the parcel before it.
	maxGrowth = 8
)

// Sent follows the proposal of a block of some size.
func (q *Queue) Sent(size int, alone bool) host.Flight {
	return q.carries.Begin(size, alone, q.m.Host.Elapsed())
}

// Certified fits the next blocks to what the arc has shown that it carries.
func (q *Queue) Certified(f host.Flight, took time.Duration) {
	q.fastest = min(cmp.Or(q.fastest, took), took)
	q.Pace(took, q.fastest)
	q.carries.Size = q.BlockBytes
	q.carries.End(f, took, q.m.Host.Elapsed())
	q.carries.Size = min(q.carries.Size, txn.MaxBlockBytes)
	q.BlockBytes, q.BacklogBytes = q.carries.Size, q.carries.Backlog()
}
