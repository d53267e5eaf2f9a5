package steward

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/placement"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A peer takes no seat far from its position, but may keep one from when the ring was smaller. So a revocation looks up every
// arc's cohort. Only those that seat a revoked peer, or are near enough to, must show that they serve and can do without it.

// concern says which arcs those are. If it is nil, all are.
type concern struct {
	settings  wire.Settings
	keys      []wire.Key
	positions []ring.Position
	// peers is at most the ring's size. The smaller that is, the farther a peer may sit.
	peers float64
}

// concernOf is nil unless the register has the position of every peer that the changes may unseat.
func (s *Steward) concernOf(changes Changes) (*concern, error) {
	cards, err := s.register()
	if err != nil || len(changes.End) > 0 || changes.Council != nil {
		return nil, err
	}
	c := &concern{settings: s.trust.Charter().Settings, keys: changes.Revoke, peers: math.Inf(1)}
	for _, key := range changes.Revoke {
		before := len(c.positions)
		for _, card := range cards {
			if card.Key == key && card.Role == wire.RolePeer {
				c.positions = append(c.positions, identity.Position(&card))
			}
		}
		if s.trust.IsIssuer(key) || len(c.positions) == before && mayHoldSeats(s.trust, key, changes.Clients, cards) {
			return nil, nil
		}
	}
	return c, nil
}

// near also goes by the size of ring that an arc's width stands for, since one that has long been out has not split with the rest.
func (c *concern) near(arc ring.Arc) bool {
	peers := min(c.peers, float64(c.settings.ArcPeers)/2/arc.Share())
	reach := placement.FarthestSeat(c.settings, peers) + arc.Share()
	return slices.ContainsFunc(c.positions, func(p ring.Position) bool { return placement.Covers(p, reach, arc) })
}

// includes takes the newest cohort known in the arc, which may be nil.
func (c *concern) includes(arc ring.Arc, cohort *lineage.Proved) bool {
	return c == nil || c.near(arc) || cohort != nil && slices.ContainsFunc(c.keys, cohort.Has)
}

// corrected goes by what a survey found: by no more peers than it met, and by no distance at all if a revoked peer sits beyond it.
func (c *concern) corrected(found []finding) *concern {
	met := map[wire.Key]bool{}
	for _, f := range found {
		for _, cohort := range f.cohorts[:min(len(f.cohorts), 1)] { // a captured arc can make up any number
			for _, member := range cohort.Members() {
				met[member.ID] = true
			}
		}
	}
	next := *c
	next.peers = min(c.peers, float64(len(met)))
	if slices.ContainsFunc(inOffice(found), func(p *lineage.Proved) bool { return next.includes(p.Arc.Arc, p) && !next.near(p.Arc.Arc) }) {
		return nil
	}
	return &next
}

// surveySeats is the survey for a census alone. It names no anchor, so it takes short proofs, as any client does.
func (s *Steward) surveySeats(ctx context.Context, v *visit, patience time.Duration, changes Changes) (*wire.Charter, []finding, error) {
	c, err := s.concernOf(changes)
	if err != nil {
		return nil, nil, err
	}
	v.takeBridges()
	for {
		charter, found, err := s.survey(ctx, v, surveyPlan{patience: patience, everyArc: true, seatsOnly: true, concern: c})
		if err != nil || c == nil {
			return charter, found, err
		}
		c = c.corrected(found)
		missed := func(arc ring.Arc) bool { return c.includes(arc, nil) }
		if !slices.ContainsFunc(found, func(f finding) bool { return slices.ContainsFunc(f.unconcerned, missed) }) {
			return charter, found, nil
		}
	}
}

// sight is find for an anchor that stays as it is.
func (s *surveyor) sight(parts []part) (f finding) {
	for _, p := range parts {
		if p.cohort != nil {
			f.cohorts = append(f.cohorts, &lineage.Proved{Cohort: p.cohort.Cohort})
		}
		concerned := s.concern.includes(p.arc, p.cohort)
		if !concerned {
			f.unconcerned = append(f.unconcerned, p.arc)
		}
		if p.cohort == nil || concerned && p.named == nil {
			f.silent = append(f.silent, p.arc)
		}
	}
	return f
}
