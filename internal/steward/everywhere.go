package steward

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Publish shows only that a checkpoint will spread. An arc that is cut off goes on obeying a revoked key, and if it hears of
// a change of council first, it may never take the revocation. So a revocation has succeeded only once every arc has it.

// Revokes reports whether a draft is meant to shut some key out of the whole ring. A write-off is not: its arc is out.
func (d *Draft) Revokes(changes Changes) bool { return d.RevokesAgain || changes.revokes() }

func (c Changes) revokes() bool { return c.WriteOff == nil && len(c.Revoke)+len(c.End) > 0 }

// IsOut reports whether this steward has been put off the council, so that no peer which knows will talk to her.
func (s *Steward) IsOut() bool { return s.trust.Revoked(s.public.Root) }

// Unconfirmed hands the steward's checkpoints to the voters of every arc, and lists the arcs that did not confirm them.
func (s *Steward) Unconfirmed(ctx context.Context, access Access) (arcs []ring.Arc, err error) {
	v, err := s.visit(access)
	if err != nil {
		return nil, err
	}
	defer v.loop.Close()
	v.takeBridges()
	_, found, err := s.survey(ctx, v, surveyPlan{patience: access.patience(), everyArc: true, seatsOnly: true})
	if err != nil {
		return nil, err
	}
	h, cohorts := newHerald(v, toLearn), inOffice(found)
	h.lenient = true
	v.loop.Call(func() { v.also = h })
	confirmed := make([]bool, len(cohorts))
	var all errgroup.Group
	all.SetLimit(arcsAtOnce)
	for i, cohort := range cohorts {
		all.Go(func() error {
			confirmed[i] = h.convince(ctx, access.patience(), cohort.Cohort)
			return ctx.Err()
		})
	}
	if err := all.Wait(); err != nil {
		return nil, err
	}
	arcs = silentArcs(found)
	for i, cohort := range cohorts {
		if arcs = slices.DeleteFunc(arcs, cohort.Arc.Covers); !confirmed[i] {
			arcs = append(arcs, cohort.Arc.Arc)
		}
	}
	slices.SortFunc(arcs, func(a, b ring.Arc) int { return cmp.Compare(a.Start, b.Start) })
	return arcs, nil
}

// convince tells one cohort's voters until it confirms, or the time is up.
func (h *herald) convince(ctx context.Context, patience time.Duration, cohort *lineage.Cohort) (confirms bool) {
	eachVoter := func(do func(wire.Hint)) {
		for _, voter := range h.reachable(cohort) {
			for _, addr := range h.addrs[voter] {
				do(wire.Hint{ID: voter, Addr: addr})
			}
		}
	}
	h.until(ctx, patience, func() bool {
		h.inOffice[cohort.ID] = true
		eachVoter(func(voter wire.Hint) {
			if t := h.due(voter); t != nil {
				h.offer(voter, t)
			}
		})
		confirms = h.confirms(cohort)
		return confirms
	})
	h.loop.Call(func() { eachVoter(func(voter wire.Hint) { delete(h.told, voter) }) }) // each answer is matched with all of those
	return confirms
}
