package steward

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A captured arc can split without end, and nothing shows which splits its data warranted. But honest arcs
// are all of about one width. So a checkpoint replaces an anchor of the usual width by at most 2^usualSplits,
// and any other in proportion. A ring that has grown by more than that gets the rest with its next checkpoint.
const usualSplits = 6

// mostAnchors is how many may replace that of an arc. The usual width is the greatest that half of the ring's anchors reach,
// by the share of the ring that they cover.
func mostAnchors(anchors []wire.Anchor, arc ring.Arc) int {
	var shares [ring.MaxDepth + 1]float64
	for _, a := range anchors {
		shares[a.Arc.Depth] += a.Arc.Share()
	}
	usual := 0
	for covered := shares[0]; covered < 0.5; covered += shares[usual] {
		usual++
	}
	return 1 << min(max(usual+usualSplits-int(arc.Depth), 0), maxSplits)
}

// thin cuts down anchors that tile an arc, by naming the first cohorts of wider parts. Each half may have half of
// the number, and whatever the other leaves, so a captured one holds back no other. It gives nil if no path names such a cohort.
func thin(arc ring.Arc, anchors, firsts []wire.Anchor, most int) []wire.Anchor {
	if len(anchors) <= most {
		return anchors
	}
	if most > 1 {
		halves := arc.Halves()
		middle := slices.IndexFunc(anchors, func(a wire.Anchor) bool { return halves[1].Covers(a.Arc.Arc) })
		forLower := min(middle, max(most/2, most-len(anchors[middle:])))
		lower, upper := thin(halves[0], anchors[:middle], firsts, forLower), thin(halves[1], anchors[middle:], firsts, most-forLower)
		if lower != nil && upper != nil {
			return slices.Concat(lower, upper)
		}
	}
	return cover(arc, nil, firsts)
}

// proofsOf picks those of some cohorts whose paths are needed to show some anchors.
func proofsOf(anchors []wire.Anchor, cohorts []*lineage.Proved) (needed []*lineage.Proved) {
	for _, cohort := range cohorts {
		shown, before := shownBy(cohort), len(anchors)
		if anchors = slices.DeleteFunc(anchors, func(a wire.Anchor) bool { return slices.Contains(shown, a) }); len(anchors) < before {
			needed = append(needed, cohort)
		}
	}
	return needed
}
