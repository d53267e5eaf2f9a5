package replica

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
	r.halt.thawedUntil = 0
	if on {
		r.halt.thawedUntil = r.Host.Elapsed() + thawTime
	}
}

// Approach has a thawed replica catch up with another survivor. Once a fetch has failed it asks each
// that is ahead, since the one with the highest certificate may be withholding its block.
func (r *Replica) Approach(holder wire.Key, high *wire.Cert) {
	if !r.Frozen() && r.Observe(holder, high) && !r.roster.Closed && r.fetcher.Missed() && safety.RoundOf(high).After(r.voter.HighRound()) {
		r.fetcher.Ask(holder)
	}
}

// Halt closes the replica for good. Every replica that is opened afterwards in the arc and
// generation has no seat. The promise stands once the disk has synced.
func (r *Replica) Halt() {
	r.Close()
	r.log.Halt(r.voter.Promises())
}

// Final is the replica's highest certified block, unsigned. It is nil while that block is missing.
func (r *Replica) Final() *wire.Final {
	b := r.log.Certified(r.voter.High())
	if b == nil {
		return nil
	}
	return &wire.Final{Member: r.self, Blank: r.Blank(), High: r.voter.High(), Tip: r.log.Tip(b)}
}

// Revive gives the changes that make the disk's data the start of a revived cohort, if the
// replica has the block that the cohort starts from.
func (r *Replica) Revive(revived *lineage.Cohort) (changes []kv.Change, ok bool) {
	return r.log.Revive(revived)
}
