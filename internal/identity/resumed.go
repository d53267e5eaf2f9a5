package identity

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// Resumed is when the stewards last told voters not to wait for missing members, or zero. No other checkpoint
// ends such a wait, since its signers may know nothing of the outage.
func Resumed(charter *wire.Charter) wire.Time {
	return wire.Time(FindClause(charter, wire.ClauseResume, wire.Key{}).Number)
}

// Resume has a new checkpoint tell them so.
func Resume(next *wire.Charter) {
	others := slices.DeleteFunc(slices.Clone(next.Clauses), func(c wire.Clause) bool { return c.Kind == wire.ClauseResume })
	next.Clauses = slices.Concat(others, []wire.Clause{{Kind: wire.ClauseResume, Number: uint64(next.Issued)}})
}
