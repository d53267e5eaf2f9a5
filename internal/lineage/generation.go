package lineage

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Replaced reports whether the newest checkpoint has begun a later generation in all of an arc. An
// arc that is replaced only in part has split, and its voters are still needed for the rest.
func Replaced(t *identity.Trust, arc ring.Arc, generation uint32) bool {
	return !slices.ContainsFunc(t.Charter().Anchors, func(a wire.Anchor) bool {
		return a.Generation <= generation && a.Arc.Overlaps(arc)
	})
}
