package txn

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// Screen refuses some entries that a block may hold, before a voter queues or relays them. That changes nothing
// that voters compute, so it also protects an arc whose rules have a fault. Its error is a *Rejection.
//
// sender is the grant of the link that the entry came by, or nil.
func Screen(cohort *wire.Cohort, sender *wire.Grant, entry *wire.Entry) error {
	at := Context{Arc: cohort.Arc.Arc, Rules: cohort.Rules}
	for i := range entry.Signed.Txns {
		switch t := &entry.Signed.Txns[i]; {
		case at.cannotRun(t):
			return reject(wire.ReasonInvalid, "the group's id is reserved until the arc is upgraded")
		case entry.Step != wire.StepVote && speaksForAnother(sender, t):
			return reject(wire.ReasonDenied, "only a member or a peer follows up that member's request")
		}
	}
	return nil
}

// cannotRun reports whether a transaction names a group here whose size rules 6 would store over a member's spending.
// Blinding never gives such an id.
func (c *Context) cannotRun(t *wire.Txn) bool {
	reserved := func(name wire.Name) bool { return hasRecordMark(name.Group) && c.Arc.Contains(name.Position(t.App)) }
	return c.rules6() && (slices.ContainsFunc(t.Ops, func(op wire.Op) bool { return reserved(op.Name) }) ||
		slices.ContainsFunc(t.Checks, func(check wire.Check) bool { return reserved(check.Name) }))
}

func speaksForAnother(sender *wire.Grant, t *wire.Txn) bool {
	if sender == nil || sender.Card.Role != wire.RoleApp || !t.Acting.ByMember() {
		return false
	}
	return sender.Card.App != t.App || sender.Device != nil && sender.Device.Member != t.Acting.Member
}
