package steward

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/courier/couriertest"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// splitRing has an anchor whose arc has since split, and whose first half is captured.
func splitRing() (s *surveyor, old wire.Anchor, captured, honest *couriertest.Cohort) {
	r := couriertest.New()
	parent := r.Cohorts[0]
	halves := parent.Arc.Halves()
	heirs := parent.HandOver(parent.Peers, halves[:]...)
	return &surveyor{visit: &visit{trust: r.Trust}, slots: make(chan struct{}, arcsAtOnce)}, parent.Anchor(), heirs[0], heirs[1]
}

func serving(c *couriertest.Cohort) part {
	return part{arc: c.Arc.Arc, cohort: c.Proved, named: c.Proved}
}

func TestACapturedArcThatSplitsWithoutEndHoldsBackNoOtherAnchor(t *testing.T) {
	for name, depth := range map[string]uint8{"into silent parts": 13, "into the narrowest": ring.MaxDepth} {
		t.Run(name, func(t *testing.T) {
			s, old, captured, honest := splitRing()
			var asks atomic.Int64
			parts := s.explore(old.Arc.Arc, func(arc ring.Arc) part {
				if asks.Add(1); captured.Arc.Contains(arc.Start) {
					return part{arc: ring.ArcAt(arc.Start, depth)}
				}
				return serving(honest)
			})
			require.Equal(t, []wire.Anchor{captured.Anchor(), honest.Anchor()}, s.find(old, parts).anchors)
			require.Less(t, asks.Load(), int64(maxSilent))
		})
	}
}

func TestACapturedArcThatLeavesAGapHoldsBackNoOtherAnchor(t *testing.T) {
	s, old, captured, honest := splitRing()
	halves := captured.Arc.Halves()
	parts := []part{serving(captured.HandOver(captured.Peers, halves[0])[0]), {arc: halves[1]}, serving(honest)}
	f := s.find(old, parts)
	require.Equal(t, []wire.Anchor{captured.Anchor(), honest.Anchor()}, f.anchors)
	proved := map[wire.Anchor]bool{}
	require.NoError(t, new(Steward).addProved(t.Context(), proved, s.trust, Pack(f.lineages...)))
	require.False(t, slices.ContainsFunc(f.anchors, func(a wire.Anchor) bool { return !proved[a] }), "a signer would refuse it")
}

// The ring has 16 peers, and no data.
func TestACapturedArcCannotSwellACheckpoint(t *testing.T) {
	for name, split := range map[string]func(c *couriertest.Cohort, halves [2]ring.Arc) []*couriertest.Cohort{
		"by splits": func(c *couriertest.Cohort, halves [2]ring.Arc) []*couriertest.Cohort {
			return c.HandOver(c.Peers, halves[:]...)
		},
		"by rival handoffs, one to each half": func(c *couriertest.Cohort, halves [2]ring.Arc) []*couriertest.Cohort {
			return append(c.HandOver(c.Peers, halves[0]), c.HandOver(c.Peers, halves[1])...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			const splinters = 128
			s, old, captured, honest := splitRing()
			open := []*couriertest.Cohort{captured}
			for range splinters - 1 {
				open = append(open[1:], split(open[0], open[0].Arc.Halves())...)
			}
			parts := []part{serving(honest)}
			for _, c := range open {
				parts = append(parts, serving(c))
			}
			f := s.find(old, parts)
			require.LessOrEqual(t, len(f.anchors), splinters/2)
			require.LessOrEqual(t, len(f.lineages), len(f.anchors))
			require.Contains(t, f.anchors, honest.Anchor())
			expectSignable(t, s, old, f)
		})
	}
}

// Each anchor that the captured arc has got splits into as many as it may, checkpoint after checkpoint.
func TestSplintersDoNotMultiplyOverCheckpoints(t *testing.T) {
	var anchors []wire.Anchor
	for _, arc := range ring.Divide(2) {
		anchors = append(anchors, wire.Anchor{Arc: wire.Arc{Arc: arc}})
	}
	for range 20 {
		next := slices.Clone(anchors[:3])
		for _, a := range anchors[3:] {
			for left := mostAnchors(anchors, a.Arc.Arc); left > 1 && a.Arc.Depth < ring.MaxDepth; left-- {
				halves := a.Arc.Halves()
				next, a.Arc.Arc = append(next, wire.Anchor{Arc: wire.Arc{Arc: halves[0]}}), halves[1]
			}
			next = append(next, a)
		}
		anchors = next
	}
	require.Less(t, len(anchors), 400)
}

func expectSignable(t *testing.T, s *surveyor, old wire.Anchor, f finding) {
	proved, next := map[wire.Anchor]bool{old: true}, old.Arc.Start
	require.NoError(t, new(Steward).addProved(t.Context(), proved, s.trust, Pack(f.lineages...)))
	for _, anchor := range f.anchors {
		require.Equal(t, next, anchor.Arc.Start)
		require.True(t, proved[anchor], "a signer would refuse it")
		next = anchor.Arc.Last() + 1
	}
	require.Equal(t, old.Arc.Last()+1, next)
}

func TestEveryPartOfAnHonestArcThatServesIsAnchored(t *testing.T) {
	for seed := range uint64(20) {
		s, old, lower, upper := splitRing()
		dice, leaves := rand.New(rand.NewPCG(seed, 0)), []*couriertest.Cohort{lower, upper}
		for range dice.IntN(30) {
			if i := dice.IntN(len(leaves)); leaves[i].Arc.Depth < old.Arc.Depth+maxSplits {
				halves := leaves[i].Arc.Halves()
				leaves = slices.Replace(leaves, i, i+1, leaves[i].HandOver(leaves[i].Peers, halves[:]...)...)
			}
		}
		var parts []part
		var want []wire.Anchor
		for _, leaf := range leaves {
			if leaf = leaf.HandOver(leaf.Peers, leaf.Arc.Arc)[0]; dice.IntN(3) == 0 {
				parts = append(parts, part{arc: leaf.Arc.Arc})
			} else {
				parts, want = append(parts, serving(leaf)), append(want, leaf.Anchor())
			}
		}
		f := s.find(old, s.explore(old.Arc.Arc, func(arc ring.Arc) part {
			return parts[slices.IndexFunc(parts, func(p part) bool { return p.arc.Contains(arc.Start) })]
		}))
		require.Subset(t, f.anchors, want)
		expectSignable(t, s, old, f)
	}
}
