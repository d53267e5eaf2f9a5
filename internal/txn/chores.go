package txn

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// Chores are work on a whole arc or group: a census, a rebuild after a split, expiry, and deletes in bulk. Every voter
// runs them on the thread that serves requests. So while an arc has requests, its coordinator gives chores one slice,
// sees how long that took, and then rests them. Voters check none of this. See journal/chores-yield.md.

const (
	// Chores get one part in choreShare of the arc's time.
	choreShare = 4
	// choreWork ends a block's slice.
	choreWork = 1 << 20
	// bulkDeletes is how many deletes make a transaction a chore, if it writes nothing else.
	bulkDeletes = MaxKeys / 2
	// longestRest leaves a chore's sender time to get its answer.
	longestRest = 2 * time.Second
	// companyLife is how long after a request more are expected.
	companyLife = 2 * time.Second
)

type chores struct {
	// Requests may be expected until wantedUntil.
	wantedUntil time.Duration
	// began is when the last slice was proposed, and cost the most that any block has been slowed since.
	began, cost time.Duration
	// inFlight is whether no block has been certified since.
	inFlight bool
}

func isChore(entry *wire.Entry) bool {
	ops := entry.Signed.Txns[0].Ops
	if entry.Step != wire.StepVote || len(ops) < bulkDeletes || entry.ShowsVotes() {
		return entry.Step == wire.StepForget
	}
	deletes := 0
	for i := range ops {
		if ops[i].Kind == wire.OpDelete {
			deletes++
		}
	}
	return deletes >= bulkDeletes && !slices.ContainsFunc(ops, func(op wire.Op) bool { return op.Kind != wire.OpDelete && op.Kind != wire.OpGet })
}

func (c *chores) note(entry *wire.Entry, now time.Duration) {
	if entry.Step == wire.StepVote && !isChore(entry) {
		c.expect(now)
	}
}

func (c *chores) expect(now time.Duration) { c.wantedUntil = now + companyLife }

// allowance is the work that chores may begin in a block. A slice is run twice, one after the other: by its
// coordinator, and then by the voters. Only the second shows in its cost.
func (c *chores) allowance(now time.Duration) (work int) {
	switch {
	case now >= c.wantedUntil:
		return blockWork
	case now < c.began+longestRest && (c.inFlight || now < c.began+2*choreShare*c.cost):
		return 0
	}
	return choreWork
}

func (c *chores) proposed(now time.Duration) { c.began, c.cost, c.inFlight = now, 0, true }

func (c *chores) certified(slowedBy time.Duration) { c.cost, c.inFlight = max(c.cost, slowedBy), false }

// tryChore is try, within the block's allowance.
func (f *filling) tryChore(w *waiter) bool {
	before := f.layer.work
	if f.choreRoom <= 0 && (f.hasChores || f.now-w.since < longestRest) || !f.try(w) {
		return false
	}
	f.choreRoom, f.hasChores = f.choreRoom-(f.layer.work-before), true
	return true
}

// rebuild does a slice of what a split or an upgrade has left to do.
func (b *block) rebuild() {
	if !b.rebuilt {
		b.rebuilt = true
		b.advanceIndex()
		b.advanceRecount()
		b.advanceDue()
	}
}

// openRebuild does the first slice at once, which is all that a small arc needs. The others wait for chores.
func (b *block) openRebuild() {
	b.indexBuild, _ = loadIndexBuild(&b.layer, b.Arc)
	b.recount, _ = loadRecount(&b.layer, b.Arc)
	if b.listingDue = b.lacksDue(&b.layer); !b.listingDue {
		b.bequeathDue()
	}
	if len(b.indexBuild.Cursor) == 0 || len(b.recount.Cursor) == 0 || b.listingDue && b.layer.Get(dueBuildKey(b.Arc)) == nil {
		b.chargeBequest()
		b.rebuild()
	}
}
