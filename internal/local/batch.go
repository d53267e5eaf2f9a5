package local

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/client"
)

// Writes that go as one transaction must come to what they would in turn, though all its checks are judged before any op.
// So a write may check a key that an earlier one changes only for the very version that a put or a delete there leaves.
// That check holds if the earlier write applies, and is left out.

// maxFlightBytes bounds the values of writes that go together.
const maxFlightBytes = 256 << 10

// together gives the id of the last of the first writes that can go as one.
func together(writes []write) uint64 {
	// left has nil for a key that another kind of op changed last.
	left := map[string]*uint64{}
	steps, bytes, pays := 1, 0, false // the marker takes a step
	for n, w := range writes {
		apart := slices.ContainsFunc(w.txn.Checks, func(check client.Check) bool {
			version, changed := left[check.Key]
			return changed && (version == nil || check.Version == nil || *version != *check.Version)
		})
		for i, op := range w.txn.Ops {
			switch left[op.Key], bytes = nil, bytes+len(op.Value); op.Kind {
			case client.OpPut:
				left[op.Key] = new(w.versionAfter(i))
			case client.OpDelete:
				left[op.Key] = new(uint64)
			case client.OpPay: // a member's transaction has only one payee
				pays = true
			}
		}
		if steps += max(keysOf(&w.txn), len(w.txn.Checks)); n > 0 && (apart || pays || steps > client.MaxTxnKeys || bytes > maxFlightBytes) {
			return writes[n-1].id
		}
	}
	return writes[len(writes)-1].id
}

// keysOf counts a key once for each of its ops, or once if it is only checked.
func keysOf(t *client.Txn) int {
	keys := len(t.Ops)
	for _, check := range t.Checks {
		if !changesKey(t.Ops, check.Key) {
			keys++
		}
	}
	return keys
}

func changesKey(ops []client.Op, key string) bool {
	return slices.ContainsFunc(ops, func(op client.Op) bool { return op.Key == key })
}

func joined(writes []write) (all client.Txn) {
	for _, w := range writes {
		for _, check := range w.txn.Checks {
			if !changesKey(all.Ops, check.Key) {
				all.Checks = append(all.Checks, check)
			}
		}
		all.Ops = append(all.Ops, w.txn.Ops...)
	}
	return all
}
