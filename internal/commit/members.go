package commit

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// leaveOutLast is for a member's attempt that can no longer show its last arc every yes, and so would wait for ever for that vote.
func (a *attempt) leaveOutLast() {
	if last, ordered := txn.LastPosition(&a.signed.Txns[0]); ordered {
		if cohort := a.post.cohortAt(last); cohort != nil {
			a.open = slices.DeleteFunc(a.open, cohort.Arc.Contains)
		}
	}
}

// borrowerIn is the group where a run's loans lie in an arc. A member's must be one that it adds to.
func (r *run) borrowerIn(arc ring.Arc) wire.ID {
	for i := 0; r.txn.Acting.ByMember() && i < len(r.txn.Ops); i++ {
		if op := &r.txn.Ops[i]; changesKey(*op) && arc.Contains(op.Name.Position(r.txn.App)) {
			return op.Name.Group
		}
	}
	return namesAt(&r.txn)[r.positions[slices.IndexFunc(r.positions, arc.Contains)]].Group
}

// ahead is the parts that a search borrows beyond what is lacking.
func (s *search) ahead() int64 {
	if s.grant.Acting() == nil {
		return s.share() / 4
	}
	return min(s.share()/4, txn.PartsOf(s.grant.Terms(), txn.SpareRoom/2))
}

// datedBy is the positions whose arcs must be known before an attempt is signed. A member's first leaves out a last arc that it
// has never heard from, and finds that while the others vote. It needs their yeses too, so their memory of its id is enough.
func (r *run) datedBy() []ring.Position {
	last, ordered := txn.LastPosition(&r.txn)
	if !ordered || r.attempts > 0 || len(r.positions) == 1 || !r.call.NewID && r.call.Date == nil || r.clock.readingAt(r.post, last) != nil {
		return r.positions
	}
	return slices.DeleteFunc(slices.Clone(r.positions), func(p ring.Position) bool { return p == last })
}

// lacksOnlyLast reports whether all of an attempt's arcs are known, but for one that goes last anyway.
func (c *canvass) lacksOnlyLast() bool {
	a, votes := c.owner.(*attempt)
	if !votes {
		return false
	}
	last, ordered := txn.LastPosition(&a.signed.Txns[0])
	return ordered && !slices.ContainsFunc(c.open, func(p ring.Position) bool { return p != last && c.post.cohortAt(p) == nil })
}

// lend is txn.Lend, as the search's grant may send it.
func (s *search) lend(from, to wire.ID, parts int64) []wire.Op {
	if s.grant.Acting() != nil && to != s.group {
		return txn.Sponsored(txn.Lend(from, to, parts), s.group)
	}
	return txn.Lend(from, to, parts)
}
