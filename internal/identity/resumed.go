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
func Resume(next *wire.Charter) { setResumed(next, next.Issued) }

// keepResumed carries that word past a checkpoint that missed it, since some voters may have acted on it.
// One that gives the word anew is taken as it is, or a date from a wrong clock would stand for ever.
func keepResumed(merged, old *wire.Charter) {
	if own := Resumed(merged); own < Resumed(old) && (own == 0 || own != merged.Issued) {
		setResumed(merged, Resumed(old))
	}
}

func setResumed(next *wire.Charter, at wire.Time) {
	others := slices.DeleteFunc(slices.Clone(next.Clauses), func(c wire.Clause) bool { return c.Kind == wire.ClauseResume })
	next.Clauses = slices.Concat(others, []wire.Clause{{Kind: wire.ClauseResume, Number: uint64(at)}})
}
