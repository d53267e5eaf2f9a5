package replica

import (
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

var errBehindClient = &txn.Rejection{
	Reason: wire.ReasonNoQuorum,
	Detail: "this peer lacks writes that the client has seen: it lags, or the arc has gone back to a backup",
}

// lacksSeen reports whether a client has had proof of more than this holder knows, or of another
// history. The claim is unproved, and harms no other client.
func (r *Replica) lacksSeen(seen *wire.Seen) bool {
	if seen == nil {
		return false
	}
	root, block := r.log.Root().Height, seen.Committed
	if block.Height > root && r.log.Find(block.Hash) == nil || r.log.Excludes(block) || r.log.ExcludesTerm(seen) {
		return true
	}
	high := r.voter.High()
	return seen.Height > root && (high == nil || seen.Height > high.Vote.Height)
}

// RefusesSubmit turns a client's entries away if it has seen what this holder lacks.
func (r *Replica) RefusesSubmit(from host.Sender, submit *wire.Submit) bool {
	if !r.lacksSeen(submit.Seen) {
		return false
	}
	var bodies []wire.Hash
	for i := range submit.Entries {
		for j := range submit.Entries[i].Signed.Txns {
			bodies = append(bodies, submit.Entries[i].Signed.Txns[j].Hash())
		}
	}
	r.roster.Refuse(from.Addr, bodies, errBehindClient)
	return true
}

// RefusesRead does the same for queries.
func (r *Replica) RefusesRead(from host.Sender, read *wire.Read) bool {
	if !r.lacksSeen(read.Seen) {
		return false
	}
	queries := make([]wire.Hash, len(read.Queries))
	for i := range read.Queries {
		queries[i] = read.Queries[i].Hash()
	}
	r.roster.Refuse(from.Addr, queries, errBehindClient)
	return true
}
