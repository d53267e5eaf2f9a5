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

// Quotas gives the clause that counts for each app: the newest, and of two that are as new the stricter.
func Quotas(clauses []wire.Clause) map[wire.ID]wire.Clause {
	quotas := map[wire.ID]wire.Clause{}
	for _, c := range clauses {
		if c.Kind != wire.ClauseQuota || len(c.IDs) != 1 {
			continue
		}
		if old, ok := quotas[c.IDs[0]]; !ok || cmp.Or(cmp.Compare(c.Serial, old.Serial), cmp.Compare(old.Number, c.Number)) > 0 {
			quotas[c.IDs[0]] = c
		}
	}
	return quotas
}

// MergeQuotas adds the quotas among others to a checkpoint's clauses, but for where its own count.
// The quotas come last, in the order of their apps.
func MergeQuotas(clauses, others []wire.Clause) []wire.Clause {
	quotas := slices.SortedFunc(maps.Values(Quotas(slices.Concat(clauses, others))), func(a, b wire.Clause) int {
		return bytes.Compare(a.IDs[0][:], b.IDs[0][:])
	})
	return append(slices.DeleteFunc(slices.Clone(clauses), func(c wire.Clause) bool { return c.Kind == wire.ClauseQuota }), quotas...)
}
