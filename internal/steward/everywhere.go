package steward

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/revival"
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
	root, err := s.signer(rootFile)
	if err != nil {
		return nil, err
	}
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
	h, cohorts := &rollCall{herald: newHerald(v, toLearn)}, inOffice(found)
	h.lenient = true
	v.loop.Call(func() { v.also = h })
	confirmed := make([]bool, len(cohorts))
	var all errgroup.Group
	all.SetLimit(arcsAtOnce)
	for i, cohort := range cohorts {
		all.Go(func() error {
			confirmed[i] = h.convince(ctx, access.patience(), root, cohort.Cohort)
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

// rollCall gets the word of each cohort's voters.
type rollCall struct {
	*herald
	// counts are under way. They find the voters that cannot be dialled.
	counts []*revival.Canvass
}

func (r *rollCall) Receive(from host.Sender, m wire.Message) {
	for _, count := range r.counts {
		count.Receive(from, m)
	}
	if _, located := m.(*wire.Located); !located { // a herald would tell whoever is named
		r.herald.Receive(from, m)
	}
}

// convince tells one cohort's voters until only f, or only revoked ones that are too few to serve, lack the checkpoints, or the time is up.
// Then f may be lost, and more than f are left to vouch for them to voters that heard of a change of council first.
func (r *rollCall) convince(ctx context.Context, patience time.Duration, root identity.Signer, cohort *lineage.Cohort) (confirms bool) {
	var count *revival.Canvass
	r.loop.Call(func() {
		var seeds []wire.Hint
		for _, voter := range r.reachable(cohort) {
			for _, addr := range r.addrs[voter] {
				seeds = append(seeds, wire.Hint{ID: voter, Addr: addr})
			}
		}
		count = revival.NewCount(r.loop, r.trust, r.self, root, cohort, seeds)
		r.counts = append(r.counts, count)
	})
	r.until(ctx, patience, func() bool {
		for _, to := range count.Addrs() {
			if voter := (wire.Hint{ID: to.ID, Addr: to.Dial}); to.Dial != "" && cohort.Seat(to.ID) >= 0 {
				if t := r.due(voter); t != nil {
					r.offer(voter, t)
				}
			}
		}
		lacking := slices.DeleteFunc(slices.Clone(cohort.Voters), func(m wire.Member) bool { return r.agrees(r.answers[m.ID]) })
		confirms = len(lacking) <= cohort.Faults() ||
			len(lacking) < cohort.Quorum() && !slices.ContainsFunc(lacking, func(m wire.Member) bool { return !r.trust.Revoked(m.ID) })
		return confirms
	})
	r.loop.Call(func() {
		count.Stop()
		r.counts = slices.DeleteFunc(r.counts, func(other *revival.Canvass) bool { return other == count })
		maps.DeleteFunc(r.told, func(peer wire.Hint, _ *telling) bool { return cohort.Has(peer.ID) }) // each answer is matched with all of those
	})
	return confirms
}
