package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/record"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// cohort is one epoch of one arc, as the peers reported it.
type cohort struct {
	arc        ring.Arc
	generation uint32
	epoch      uint64
	// voters are in order of index.
	voters []int
	// seen is when it was first reported, and bytes the most that it was said to hold.
	seen  time.Duration
	bytes uint64
	// rumoured is as seen, but takes a liar's word too.
	rumoured time.Duration
}

func (c *cohort) String() string { return fmt.Sprintf("epoch %d of arc %v", c.epoch, c.arc) }

func (c *cohort) quorum() int { return 2*len(c.voters)/3 + 1 }

// hasQuorum reports whether a super-majority is left without some voters.
func (c *cohort) hasQuorum(without func(peer int) bool) bool {
	left := 0
	for _, peer := range c.voters {
		if !without(peer) {
			left++
		}
	}
	return left >= c.quorum()
}

func compareCohorts(a, b *cohort) int {
	return cmp.Or(cmp.Compare(a.generation, b.generation), cmp.Compare(a.epoch, b.epoch))
}

// succession is the cohorts that held the keys of one of the run's narrowest arcs, oldest first.
type succession struct {
	arc     ring.Arc
	cohorts []*cohort
}

// at is the newest cohort that had been reported by a time.
func (s *succession) at(now time.Duration) *cohort {
	for _, c := range slices.Backward(s.cohorts) {
		if c.seen <= now {
			return c
		}
	}
	return s.cohorts[0]
}

// atlas is who held what, and when.
type atlas struct {
	byID map[wire.Hash]*cohort
	// successions are in order round the ring.
	successions []*succession
}

func newAtlas(r *record.Record, t *timeline) *atlas {
	index := make(map[wire.Key]int, len(r.Peers))
	for _, peer := range r.Peers {
		index[peer.ID] = peer.Index
	}
	a, byArc := &atlas{byID: map[wire.Hash]*cohort{}}, map[ring.Arc][]*cohort{}
	rumoured := map[wire.Hash]time.Duration{}
	for i := range r.Samples {
		sample := &r.Samples[i]
		suspect := t.suspect[sample.Peer].touch(span{sample.At, sample.At})
		for _, held := range sample.Arcs {
			if held.Role == record.Spare {
				continue
			}
			if _, heard := rumoured[held.Cohort]; !heard {
				rumoured[held.Cohort] = sample.At
			}
			if suspect {
				continue
			}
			c := a.byID[held.Cohort]
			if c == nil {
				c = &cohort{arc: held.Arc, generation: held.Generation, epoch: held.Epoch, seen: sample.At, rumoured: rumoured[held.Cohort]}
				for _, id := range r.Voters[held.Cohort] {
					c.voters = append(c.voters, index[id])
				}
				slices.Sort(c.voters)
				a.byID[held.Cohort], byArc[c.arc] = c, append(byArc[c.arc], c)
			}
			c.bytes = max(c.bytes, held.Bytes)
		}
	}
	divided := map[ring.Arc]bool{}
	for arc := range byArc {
		for depth := range arc.Depth {
			divided[ring.ArcAt(arc.Start, depth)] = true
		}
	}
	var descend func(arc ring.Arc, above []*cohort)
	descend = func(arc ring.Arc, above []*cohort) {
		cohorts := slices.Concat(above, byArc[arc])
		if divided[arc] {
			for _, half := range arc.Halves() {
				descend(half, cohorts)
			}
		} else if len(cohorts) > 0 {
			slices.SortStableFunc(cohorts, compareCohorts)
			a.successions = append(a.successions, &succession{arc, cohorts})
		}
	}
	descend(ring.Arc{}, nil)
	return a
}

// holding gives the successions that overlap an arc.
func (a *atlas) holding(arc ring.Arc) []*succession {
	from, _ := slices.BinarySearchFunc(a.successions, arc.Start, func(s *succession, p ring.Position) int { return cmp.Compare(s.arc.Last(), p) })
	to := from
	for to < len(a.successions) && a.successions[to].arc.Start <= arc.Last() {
		to++
	}
	return a.successions[from:to]
}

// of gives a position's succession, or nil if no peer reported holding it.
func (a *atlas) of(p ring.Position) *succession {
	if found := a.holding(ring.ArcAt(p, ring.MaxDepth)); len(found) > 0 {
		return found[0]
	}
	return nil
}
