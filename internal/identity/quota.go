package identity

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// QuotaOf is the Quota that a transaction's grant must carry.
func (t *Trust) QuotaOf(app wire.ID) uint64 { return t.current.Load().quotas[app].Number }

// Quotas gives the clause that counts for each app.
func Quotas(clauses []wire.Clause) map[wire.ID]wire.Clause { return Amounts(wire.ClauseQuota, clauses) }

// amountKinds are the clauses that set a number for one app or arc.
var amountKinds = []string{wire.ClauseQuota, wire.ClauseRoom}

// IsAmount reports whether a clause is a quota or a room.
func IsAmount(c wire.Clause) bool { return slices.Contains(amountKinds, c.Kind) }

// Amounts gives the clause of a kind that counts for each app or arc: the newest, and of two that are as new the stricter.
func Amounts(kind string, clauses []wire.Clause) map[wire.ID]wire.Clause {
	amounts := map[wire.ID]wire.Clause{}
	for _, c := range clauses {
		if c.Kind != kind || len(c.IDs) != 1 {
			continue
		}
		if old, ok := amounts[c.IDs[0]]; !ok || cmp.Or(cmp.Compare(c.Serial, old.Serial), cmp.Compare(old.Number, c.Number)) > 0 {
			amounts[c.IDs[0]] = c
		}
	}
	return amounts
}

// MergeAmounts adds the amounts among others to a checkpoint's clauses, but for where its own count.
// The amounts come last, in the order of their kinds and IDs.
func MergeAmounts(clauses, others []wire.Clause) []wire.Clause {
	merged := slices.DeleteFunc(slices.Clone(clauses), IsAmount)
	for _, kind := range amountKinds {
		merged = append(merged, slices.SortedFunc(maps.Values(Amounts(kind, slices.Concat(clauses, others))), func(a, b wire.Clause) int {
			return bytes.Compare(a.IDs[0][:], b.IDs[0][:])
		})...)
	}
	return merged
}
