package commit

import (
	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// learnsQuota tries a request again if it was refused by a quota that the driver does not know, and so cannot borrow from.
// The arc's voters have the checkpoint, or will catch up. The driver asks only one at a time, since a checkpoint is large.
func (r *run) learnsQuota(d *courier.Delivery) bool {
	refusal := resultOf(d)
	r.grant.Quota = r.trust.QuotaOf(r.txn.App)
	if txn.RoomWanted(&r.txn, refusal) == 0 || txn.RefusedByQuota(refusal, r.grant.Quota) {
		return false
	}
	if voters := d.Cohort.Coordinators(); r.checkpointAsks.Take(r.host.Elapsed(), slowAfter, 2*slowAfter) {
		r.host.Send(r.addr(voters[r.host.Rand().IntN(len(voters))]), &wire.CheckpointSwap{Have: r.trust.Digests()})
	}
	r.floor = max(r.floor, r.txn.Deadline, refusal.Floor)
	r.pause = r.host.After(backoff(r.host, int(r.attempts)), r.prepare)
	return true
}
