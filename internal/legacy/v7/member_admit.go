package v7

import (
	"bytes"
	"slices"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// These rules for members need only the request. All are lists of what is allowed, so a new kind of op is denied until it is added.
// Every arc of a payment checks the whole of it here, which is why money is never made or lost.

func sameOps(a, b []wire.Op) bool {
	return slices.EqualFunc(a, b, func(x, y wire.Op) bool { return bytes.Equal(wire.Bytes(&x), wire.Bytes(&y)) })
}

// IsPayee reports whether a member's admitted transaction pays into a group.
func IsPayee(t *wire.Txn, group wire.ID) bool {
	return t.Acting.ByMember() && slices.Contains(t.Checks, wire.Check{Kind: wire.CheckExists, Name: RecordName(group, RecordFunds, 0)})
}

// Take is the ops by which a guest uses up its invitation.
func Take(group wire.ID, guest wire.ShortID) []wire.Op {
	name := RecordName(group, RecordGrant, guest)
	return []wire.Op{{Kind: wire.OpGet, Name: name}, {Kind: wire.OpDelete, Name: name}}
}

func isTaking(t *wire.Txn) bool {
	return len(t.Checks) == 0 && len(t.Ops) == 2 && IsRecord(t.Ops[1].Name) && sameOps(t.Ops, Take(t.Ops[0].Name.Group, t.Acting.Member))
}
