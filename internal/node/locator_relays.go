package node

import (
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// relayedHints names the relays of those coordinators that only dial out.
func (lc *locator) relayedHints(cohort *lineage.Cohort) (hints []wire.Hint) {
	for _, voter := range cohort.Voters {
		if !voter.Public && cohort.MayCoordinate(voter.ID) {
			if hint := lc.overlay.HintFor(voter.ID); hint.Addr != "" {
				hints = append(hints, hint)
			}
		}
	}
	return hints
}

// hopsBeyond takes a lookup past the last public peers, none of which may hold the arc.
func (lc *locator) hopsBeyond(p ring.Position) []wire.Hint {
	return lc.overlay.Beyond(lc.centreAt(p), hopWidth)
}

func (lc *locator) centreAt(p ring.Position) ring.Position {
	if cohort := lc.newestAt(p); cohort != nil {
		return cohort.Arc.Centre()
	}
	return lineage.AnchorAt(lc.Trust, p).Arc.Centre()
}
