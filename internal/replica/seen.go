package replica

import (
	"cmp"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

var (
	errBehindClient = &txn.Rejection{
		Reason: wire.ReasonNoQuorum,
		Detail: "this peer lacks writes that the client has seen: it lags, or the arc has gone back to a backup",
	}
	errNotServing = &txn.Rejection{
		Reason: wire.ReasonNoQuorum,
		Detail: "the arc is being upgraded, or the newest checkpoint names later voters, whom this peer has not reached",
	}
)

// whyRefuse is nil if this holder may serve a client that has seen so much.
func (r *Replica) whyRefuse(seen *wire.Seen) error {
	switch {
	case !r.voter.Serves():
		return errNotServing
	case r.lacksSeen(seen):
		return errBehindClient
	}
	return nil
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

// RefusesSubmit turns a client's entries away if they are too many, or if this holder is behind that client or the newest checkpoint.
func (r *Replica) RefusesSubmit(from host.Sender, submit *wire.Submit) bool {
	why := cmp.Or(r.mempool.CheckLength(from.ID, submit), r.whyRefuse(submit.Seen))
	if why == nil {
		return false
	}
	var bodies []wire.Hash
	for i := range submit.Entries {
		for j := range submit.Entries[i].Signed.Txns {
			bodies = append(bodies, submit.Entries[i].Signed.Txns[j].Hash())
		}
	}
	r.roster.Refuse(from.Addr, bodies, why)
	return true
}

// RefusesRead does the same for queries.
func (r *Replica) RefusesRead(from host.Sender, read *wire.Read) bool {
	why := r.whyRefuse(read.Seen)
	if why == nil {
		return false
	}
	r.roster.RefuseRead(from.Addr, read, why)
	return true
}

// LastCommit is the newest certificate that committed a block here, or nil.
func (r *Replica) LastCommit() *wire.Cert { return r.log.LastCommit() }
