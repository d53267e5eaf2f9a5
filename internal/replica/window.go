package replica

import (
	"cmp"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
)

// A block's time to a certificate includes its own sending and its lost packets, and both grow with
// its size. A window that narrows on that time makes blocks larger, and so stays narrow. The first
// other ballots show only the queue that the block met, so the window goes by those.

const (
	// overlapGap is the least time between blocks that no commit calls for. On a local network a
	// block is certified sooner, so none overlap.
	overlapGap = 20 * time.Millisecond
	// overlapBytes is the most that may be in flight beside a new block's entries, or a block if that is less.
	overlapBytes = 256 << 10
	// queueingStep is how much queueing takes one block off the window.
	queueingStep = 15 * time.Millisecond
	// leastWindow keeps the uplink at work while a block waits for its ballots.
	leastWindow = 2
	// firstBallots counts the coordinator's own.
	firstBallots = 3
)

// window is how many blocks a coordinator's uplink has room for.
type window struct {
	took host.Pace
	// least is the shortest that a block has waited for its first ballots in the term.
	least time.Duration
}

func (w *window) answered(took time.Duration) {
	w.took.Measure(took)
	w.least = min(cmp.Or(w.least, took), took)
}

func (w *window) blocks(most int) int {
	return max(most-int(max(w.took.Mean-w.least, 0)/queueingStep), min(most, leastWindow))
}
