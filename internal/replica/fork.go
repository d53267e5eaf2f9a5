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
// epoch, or it began below a block that is committed here. Only a voter does, since retired keys can fool other holders.
// A cohort that a checkpoint names has no path, and is the stewards' choice.
func (r *Replica) CheckDescent(later *lineage.Proved) {
	own := r.cohort
	if r.roster.Seat < 0 || later.Generation != own.Generation || len(later.Links) == 0 {
		return
	}
	isRival := func(l wire.Link) bool {
		return l.Cohort.Generation == own.Generation && l.Cohort.Epoch == own.Epoch && l.End.Vote.Cohort != own.ID
	}
	if later.Start.Height <= r.log.Root().Height || slices.ContainsFunc(later.Links, isRival) {
		r.forked(&later.Links[len(later.Links)-1].End)
	}
}
