package replica

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Forked reports whether the replica has met another history of its arc.
func (r *Replica) Forked() bool { return r.log.Forked() }

// forked has the owner halt the replica. Only the stewards can choose between two histories.
func (r *Replica) forked(rival *wire.Cert) {
	if !r.halt.on {
		r.log.NoteFork(rival)
		r.fetcher.ShowHistory()
		r.Owner.Stranded(r)
	}
}

// CheckDescent looks for proof that a later cohort does not descend from this one: its path has another cohort in this
// epoch, or a handoff at a height that is committed here. The heights of a half prove nothing, since it may be captured,
// and a halt holds in the other half too. Only a voter looks, since retired keys can fool other holders.
// A cohort that a checkpoint names has no path, and is the stewards' choice.
func (r *Replica) CheckDescent(later *lineage.Proved) {
	own := r.cohort
	if r.roster.Seat < 0 || later.Generation != own.Generation {
		return
	}
	isRival := func(l wire.Link) bool {
		if l.Cohort.Generation != own.Generation || l.Cohort.Epoch < own.Epoch {
			return false
		}
		return l.Cohort.Epoch == own.Epoch && l.End.Vote.Cohort != own.ID ||
			l.Cohort.Arc.Covers(own.Arc.Arc) && l.End.Vote.Committed() <= r.log.Root().Height
	}
	if i := slices.IndexFunc(later.Links, isRival); i >= 0 {
		r.forked(&later.Links[i].End)
	}
}
