package txn

import (
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Screen refuses some entries that a block may hold, before a voter queues or relays them. That changes nothing
// that voters compute. Its error is a *Rejection.
//
// sender is the grant of the link that the entry came by, or nil.
func Screen(sender *wire.Grant, entry *wire.Entry) error {
	for i := range entry.Signed.Txns {
		if entry.Step != wire.StepVote && speaksForAnother(sender, &entry.Signed.Txns[i]) {
			return reject(wire.ReasonDenied, "only a member or a peer follows up that member's request")
		}
	}
	return nil
}

func speaksForAnother(sender *wire.Grant, t *wire.Txn) bool {
	if sender == nil || sender.Card.Role != wire.RoleApp || !t.Acting.ByMember() {
		return false
	}
	return sender.Card.App != t.App || sender.Device != nil && sender.Device.Member != t.Acting.Member
}
