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
	on, lapsed  bool
	thawedUntil time.Duration
}

// openHalt holds however the peer came into the cohort: by a start, a handoff, a split or a copy.
func (r *Replica) openHalt() halt {
	on := r.log.Halted() || lineage.Replaced(r.Trust, r.cohort.Arc.Arc, r.cohort.Generation)
	return halt{on: on, lapsed: !on && r.Owner.Lapsed(r.cohort.Cohort)}
}

// Lapsed reports whether the replica leaves its seat empty, until its owner opens it again.
func (r *Replica) Lapsed() bool { return r.halt.lapsed }

// Seated has a bit for each voter that has said, since the replica was opened, that it still votes.
func (r *Replica) Seated() uint64 { return r.voter.Heard() }

// Probe is the question that a member must answer for that, and for HeardFrom.
func (r *Replica) Probe() wire.Probe { return r.voter.Probe() }

// HeardFrom reports whether a member has said, since the replica was opened, how far its copy goes.
func (r *Replica) HeardFrom(member wire.Key) bool { return r.voter.HeardFrom(member) }

// AwaitsBlocks reports whether the replica lacks blocks that are committed, or may yet come.
func (r *Replica) AwaitsBlocks() bool { return r.fetcher.Behind() }

// AskEveryMember is for blocks that the usual sources have failed to give. Any one member may be the last that has them.
func (r *Replica) AskEveryMember() {
	for _, member := range r.cohort.Members() {
		if r.fetcher.Behind() && r.fetcher.Missed() {
			r.fetcher.Ask(member.ID)
		}
	}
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

// Final is the replica's highest certified block, unsigned. The root may be past the highest certificate,
// since a standby saves none and a block may be committed by one whose own block is missing.
func (r *Replica) Final() *wire.Final {
	final := &wire.Final{Member: r.self, Blank: r.Blank(), High: r.voter.High()}
	b := r.log.Certified(final.High)
	if b == nil {
		b, final.High = r.log.Root(), nil
		if cert := r.log.LastCommit(); cert != nil && cert.Vote.Commit != nil && cert.Vote.Commit.Block == b.Hash {
			final.High = cert
		}
		final.Blank = final.Blank || final.High == nil || r.voter.HighRound().After(b.Round)
	}
	final.Tip = r.log.Tip(b)
	return final
}

// SaveFinal makes Final the same after a restart, once the disk has synced.
func (r *Replica) SaveFinal() {
	r.log.Save(new(r.voter.Promises()))
	r.log.NoteStated()
}

// Stated reports whether the stewards may have this holder's Final.
func (r *Replica) Stated() bool { return r.log.Stated() }

// Revive gives the changes that make the disk's data the start of a revived cohort, if the
// replica has the block that the cohort starts from. fresh says that the peer cannot have signed
// anything in that cohort yet, whatever its disk has lost.
func (r *Replica) Revive(revived *lineage.Cohort, fresh bool) (changes []kv.Change, ok bool) {
	return r.log.Revive(revived, r.Blank() && !fresh)
}
