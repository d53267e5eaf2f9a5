package mempool

import (
	"cmp"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/txn"
)

// A coordinator sends each block to every voter over home uplinks. If that outlasts their
// timeout they depose it, and each successor tries the same block again, for ever.
//
// Parcels spare that uplink, but each voter must still run and store them. A block of all that have come may take the
// slower voters longer than its clients wait, and their resends then make the next one as large. So they have a window too.

const (
	// firstBlockBytes reaches 19 voters in half a second at 10 Mbit/s, and leastBlockBytes does at 5.
	firstBlockBytes = 32 << 10
	leastBlockBytes = 16 << 10
	// leastHeldBytes takes a slow machine a fraction of a second.
	leastHeldBytes = 256 << 10
	// blockSlack saved more writes than a longer one, and a flood delays other apps by about four times as much.
	blockSlack = 150 * time.Millisecond
	// maxGrowth bounds how much larger a block may be than the parcel before it.
	maxGrowth = 8
)

// Flight is a block in both windows.
type Flight struct{ sent, whole host.Flight }

// Sent follows the proposal of a block, of whose bytes so many were sent to each voter.
func (q *Queue) Sent(sent, whole int, alone bool) Flight {
	now := q.m.Host.Elapsed()
	return Flight{q.carries.Begin(sent, alone, now), q.runs.Begin(whole, alone, now)}
}

// Certified fits the next blocks to what the arc has shown that it carries.
func (q *Queue) Certified(f Flight, took time.Duration) {
	q.fastest = min(cmp.Or(q.fastest, took), took)
	q.Pace(took, q.fastest)
	q.carries.Size = q.BlockBytes
	q.carries.End(f.sent, took, q.m.Host.Elapsed())
	q.carries.Size = min(q.carries.Size, txn.MaxBlockBytes)
	q.BlockBytes, q.BacklogBytes = q.carries.Size, q.carries.Backlog()
	q.runs.End(f.whole, took, q.m.Host.Elapsed())
	q.runs.Size = min(q.runs.Size, txn.MaxBlockBytes)
	q.HeldBytes = q.runs.Size
}
