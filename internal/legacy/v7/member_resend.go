package v7

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// A shape cannot settle two kinds of resend. A member that has lost a group can no longer blind its keys' names, so its requests
// carry a tag that needs none of the group's secrets. A payment's note has no fingerprint, since one that outlasted
// a reset would let the lost phone test guesses. So the payer gets its sealed entry back, and compares the notes itself.

// tag is the Note of a member's first label, or 0.
func (p *part) tag() uint64 {
	i := FirstLabelled(p.txn.Ops)
	if i < 0 || !p.txn.Acting.ByMember() || p.rules6() {
		return 0
	}
	return uint64(NoteOf(p.txn.Ops[i].Label))
}

// FirstLabelled is the place of the op that carries a member's tag, or -1.
func FirstLabelled(ops []wire.Op) int {
	return slices.IndexFunc(ops, func(op wire.Op) bool { return len(op.Label) > 0 })
}

// echoes reports whether an op's result is to have its value: it is a new payment's entry in the payer's history.
func (p *part) echoes(op *wire.Op) bool {
	if op.Kind != wire.OpInsert || !isRecordOf(RecordHistory, op.Name) || p.rules6() {
		return false
	}
	_, holder := AccountOf(op.Name.Group)
	payment := ParsePayment(op.Value)
	return payment.Amount != 0 && payment.Time == 0 && payment.Author == holder
}
