package mempool

import (
	"cmp"
	"time"

	"github.com/lanternfield/ringcohort/internal/txn"
)

// A coordinator sends each block to every voter over one home uplink. If that outlasts their
// timeout they depose it, and each successor tries the same block again, for ever.

const (
	// firstBlockBytes reaches a super-majority of 19 in under a second at 10 Mbit/s.
	firstBlockBytes = 64 << 10
	// maxGrowth bounds how much larger a block may be than any before it.
	maxGrowth = 8
)

// Certified fits the next blocks to what this coordinator has shown that it can send in time.
func (q *Queue) Certified(size int, took time.Duration) {
	allowed := q.m.Terms.Timeout() / 2
	q.fastest = min(cmp.Or(q.fastest, took), took)
	q.Pace(took, q.fastest)
	// What the fastest block took was round trips and syncs, which smaller blocks would not save.
	if sending := took - q.fastest; sending > 2*allowed {
		q.BlockBytes = max(q.BlockBytes/2, firstBlockBytes)
	} else {
		growth := int(allowed / max(sending, allowed/maxGrowth))
		q.BlockBytes = min(max(q.BlockBytes, growth*size), txn.MaxBlockBytes)
	}
}
