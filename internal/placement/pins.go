package placement

import (
	"math"
	"time"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// A peer counts as ready only while the voter has every block that it lacks, and the voter prunes none of those for as long
// as the answer can get it a seat. An ended epoch's blocks stay until the next has committed one.

// pinSpan is longer than an honest peer's block can be old while it is pinned.
const pinSpan = freshTime + readyBinds

// pins bounds what a liar's answers can make a voter keep, to the blocks of one or two spans.
type pins struct {
	// floor is the least height that can be pinned. It rises to next, the voter's height at noted, a span after that.
	floor, next uint64
	noted       time.Duration
}

// outrun reports whether a peer that was ready needs blocks which have gone since.
func (a *arcState) outrun(w *watch) bool {
	return w.stance == wire.StanceReady && !a.seat.Supplies(w.height)
}

// Pinned is the height above which a cohort's blocks must be kept for the peers that count as ready.
func (p *Planner) Pinned(cohort wire.Hash) uint64 {
	now, pinned := p.host.Elapsed(), uint64(math.MaxUint64)
	a := p.findArc(func(a *arcState) bool { return a.cohort.ID == cohort })
	if a == nil {
		return pinned
	}
	if now-a.pins.noted >= pinSpan {
		a.pins = pins{floor: a.pins.next, next: a.seat.Base().Height, noted: now}
	}
	for _, w := range a.watches {
		if w.stance == wire.StanceReady && now-w.heard < readyBinds && !a.outrun(w) {
			pinned = min(pinned, w.height)
		}
	}
	return max(pinned, a.pins.floor)
}

// DropPins lets every block so far be pruned, for a disk that needs the room. Peers that lack one are then not ready.
func (p *Planner) DropPins() {
	for _, a := range p.arcs {
		height := a.seat.Base().Height
		a.pins = pins{floor: height, next: height, noted: p.host.Elapsed()}
	}
}
