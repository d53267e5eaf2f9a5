package replica

import "github.com/lanternfield/ringcohort/internal/wire"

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
