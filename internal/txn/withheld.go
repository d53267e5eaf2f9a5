package txn

import (
	"errors"
	"slices"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// Of many edits that check one version, all but the first fail, and their values would only fill the uplinks. So a
// coordinator leaves those out of its block. The signature and the result still name the same attempt.
//
// Only a block may withhold values, and only from a vote that ends without them. So a withheld vote does exactly what the
// whole one would, no intent ever holds one, and a coordinator gains no new way to put a request off. See models/withheld.pml.

// leastApartBytes is the least value that is worth a hash of its own.
const leastApartBytes = 2 * wire.StubBytes

// ErrWithheld means that a proposed block lacks values that one of its votes needs.
var ErrWithheld = errors.New("it withholds values that a vote needs")

// HashApart marks the values that a coordinator may leave out if a check fails. It does not change ops.
func HashApart(checks []wire.Check, ops []wire.Op) []wire.Op {
	if len(checks) == 0 {
		return ops
	}
	ops = slices.Clone(ops)
	for i := range ops {
		if mayBeApart(&ops[i]) && len(ops[i].Value) >= leastApartBytes {
			ops[i].Apart = wire.HashedApart
		}
	}
	return ops
}

// mayBeApart leaves out records, all of whose bytes the rules read.
func mayBeApart(op *wire.Op) bool {
	return (op.Kind == wire.OpPut || op.Kind == wire.OpReplace || addsItem(op)) && !IsRecord(op.Name)
}

func validApart(op *wire.Op, mayWithhold bool) bool {
	switch op.Apart {
	case wire.HashedApart:
		return mayBeApart(op) && len(op.Value) > wire.StubBytes
	case wire.Withheld:
		return mayBeApart(op) && len(op.Value) == wire.StubBytes && mayWithhold
	}
	return op.Apart == 0
}

// lacksValues comes before a vote first changes anything that might lead to a yes, or takes one back.
func (p *part) lacksValues() bool {
	p.needsValues = true
	return p.txn.Has(wire.Withheld)
}

// lightened is the entry that the block needs for a waiter that has just been run, and the bytes that it saves.
func (f *filling) lightened(w *waiter) (entry *wire.Entry, saved int) {
	whole := &w.entry.Signed.Txns[0]
	if w.entry.Step != wire.StepVote || w.held > 0 || f.part.needsValues || !whole.Has(wire.HashedApart) {
		return &w.entry, 0
	}
	light := w.entry
	light.Signed.Txns = []wire.Txn{*whole.Withholding()}
	return &light, whole.Msgsize() - light.Signed.Txns[0].Msgsize()
}
