package consensus

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/safety"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A halted holder has given up its seat in every cohort of one generation of an arc. It still
// serves blocks and copies. It takes in certificates only while the stewards are asking, so that the
// block in its last statement is still there when their checkpoint comes, perhaps days later.

const thawTime = 2 * time.Second

var haltPrefix = []byte("h")

type halt struct {
	on          bool
	thawedUntil time.Duration
}

// Halted reports whether this peer has promised not to vote in the cohort's generation.
func (r *Replica) Halted() bool { return r.halt.on }

// Frozen reports whether the replica must stay where it is.
func (r *Replica) Frozen() bool { return r.halt.on && r.Host.Elapsed() >= r.halt.thawedUntil }

// Thaw lets a halted replica catch up for a moment, or ends that.
func (r *Replica) Thaw(on bool) {
	if r.halt.thawedUntil = 0; on {
		r.halt.thawedUntil = r.Host.Elapsed() + thawTime
	}
}

// Approach has a thawed replica catch up with another survivor. Once a fetch has failed it asks each
// that is ahead, since the one with the highest certificate may be withholding its block.
func (r *Replica) Approach(holder wire.Key, high *wire.Cert) {
	if !r.Frozen() && r.Observe(holder, high) && !r.closed && r.catchUp.misses > 0 && safety.RoundOf(high).After(safety.RoundOf(r.safety.High())) {
		r.sendFetch(holder)
	}
}

// Halt closes the replica for good. Every replica that is opened afterwards in the arc and
// generation has no seat. The promise stands once the disk has synced.
func (r *Replica) Halt() {
	r.Close()
	order := &wire.Halt{Arc: r.cohort.Arc, Generation: r.cohort.Generation}
	r.Disk.Write([]kv.Change{r.journal.put(safetyRecord, new(r.safety.Promises())), {Key: order.Arc.Key(haltPrefix), Value: wire.Bytes(order)}})
}

func halted(disk kv.Reader, cohort *lineage.Proved) (found bool) {
	disk.Scan(kv.Prefixed(haltPrefix), func(_, value []byte) bool {
		var order wire.Halt
		kv.MustParse(value, &order)
		found = order.Generation >= cohort.Generation && order.Arc.Overlaps(cohort.Arc.Arc)
		return !found
	})
	return found
}

// Final is the replica's highest certified block, unsigned. It is nil while that block is missing.
func (r *Replica) Final() *wire.Final {
	b := r.certified(r.safety.High())
	if b == nil {
		return nil
	}
	return &wire.Final{Member: r.self, Blank: r.Blank(), High: r.safety.High(), Tip: r.tipAt(b)}
}

func (r *Replica) tipAt(b *block) wire.Tip {
	tip := wire.Tip{Base: b.base(r.cohort.ID)}
	for _, next := range b.next {
		tip.Next = append(tip.Next, next.Cohort)
	}
	return tip
}

// Revive gives the changes that make the disk's data the start of a revived cohort, if the
// replica has the block that the cohort starts from.
func (r *Replica) Revive(revived *lineage.Cohort) (changes []kv.Change, ok bool) {
	for _, b := range append([]*block{r.root}, r.pending...) {
		if tip := r.tipAt(b); tip.Hash() == revived.Previous {
			for _, ancestor := range r.uncommitted(b) {
				changes = append(changes, ancestor.layer.Changes()...)
			}
			return append(changes, Begin(revived, false)...), true
		}
	}
	return nil, false
}
