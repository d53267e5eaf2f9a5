package replica

import (
	"cmp"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
)

// A second block in flight saves its entries the wait for the first, and costs the uplink a
// proposal and a certificate for every voter. On an uplink with no room that would only lengthen a
// queue, so the window narrows as blocks take longer than the fastest did. It stays open in a laden arc, beyond
// a local network: fewer blocks would save little there, and be larger and slower, which would keep it narrow.
// On a local network a slow block has waited for processors, which a small one beside it would only give more to do.

// queueingStep is how much queueing takes one block off the window.
const queueingStep = 15 * time.Millisecond

// window is how many blocks a coordinator's uplink has room for.
type window struct {
	took host.Pace
	// least is the shortest that a block has taken in the term, and leastSynced that of those that waited for the disks.
	least, leastSynced time.Duration
}

// withSync is about what a block would have taken had it waited for the disks, whose time must not pass for a queue on
// the uplink. One that did not wait carried no certificate either, so it may truly have been a little faster.
func (w *window) withSync(took time.Duration, synced bool) time.Duration {
	if synced {
		w.leastSynced = min(cmp.Or(w.leastSynced, took), took)
	}
	return max(took, w.leastSynced-queueingStep)
}

func (w *window) certified(took time.Duration) {
	w.took.Measure(took)
	w.least = min(cmp.Or(w.least, took), took)
}

func (w *window) staysOpen(laden bool) bool { return laden && w.least >= 2*leastGap }

// blocks is told whether as much waits as the last two blocks held.
func (w *window) blocks(most int, laden, worthwhile bool) int {
	if w.least < leastGap && w.took.Mean > leastGap && !worthwhile {
		return 1
	}
	if w.staysOpen(laden) {
		return most
	}
	return max(most-int(max(w.took.Mean-w.least, 0)/queueingStep), 1)
}
