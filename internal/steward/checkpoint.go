package steward

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternfield/ringcohort/internal/jsonfile"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/revival"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Changes are what a checkpoint does beside naming today's cohorts.
type Changes struct {
	Revoke []wire.Key
	// Council replaces the present one, if set.
	Council *wire.Council
	// revival replaces a lost cohort, if set.
	revival *revival.Plan
}

// Draft is a checkpoint on its way round the stewards, with all that one needs to judge it offline.
type Draft struct {
	Checkpoint wire.SignedCharter `json:"checkpoint"`
	// Earlier leads from the charter to the checkpoint that this one follows.
	Earlier []wire.SignedCharter `json:"earlier"`
	// Proofs has a lineage for each anchor that has changed.
	Proofs []wire.Lineage `json:"proofs"`
	// Revival stands in for the proof of an arc that is being recovered.
	Revival *Revival `json:"revival,omitempty"`
}

// DraftCheckpoint asks every arc for its cohort. An arc that does not answer keeps its old anchor,
// and is listed as silent, so that one lost arc cannot hold up a revocation.
func (s *Steward) DraftCheckpoint(ctx context.Context, access Access, changes Changes) (draft *Draft, silent []ring.Arc, err error) {
	v, err := s.visit(access)
	if err != nil {
		return nil, nil, err
	}
	defer v.loop.Close()
	old, found, err := v.survey(ctx, access.patience())
	if err != nil {
		return nil, nil, err
	}
	if err := s.trust.AdoptAll(v.trust.Chain()); err != nil {
		return nil, nil, err
	}
	last, err := jsonfile.ReadOptional[lastSigned](s.path(signedFile))
	if err != nil {
		return nil, nil, err
	}
	draft = &Draft{Earlier: s.trust.Chain()}
	next := &draft.Checkpoint.Charter
	*next = *old
	next.Serial, next.Issued, next.Anchors = max(old.Serial, last.Serial)+1, wire.TimeOf(time.Now()), nil
	for i, anchor := range old.Anchors {
		if found[i] == nil {
			silent, next.Anchors = append(silent, anchor.Arc.Arc), append(next.Anchors, anchor)
		}
		for _, cohort := range found[i] {
			if plan := changes.revival; plan != nil && cohort.Arc == plan.Lost.Arc && cohort.Generation == plan.Lost.Generation {
				next.Anchors = append(next.Anchors, plan.Revived.Anchor())
			} else if next.Anchors = append(next.Anchors, cohort.Anchor()); cohort.ID != anchor.Cohort {
				draft.Proofs = append(draft.Proofs, *cohort.Proof(s.trust, old.Serial, wire.Hash{}))
			}
		}
	}
	next.Revoked = slices.Clone(old.Revoked)
	for _, key := range changes.Revoke {
		if !slices.Contains(next.Revoked, key) {
			next.Revoked = append(next.Revoked, key)
		}
	}
	if changes.Council != nil {
		next.Council = *changes.Council
	}
	return draft, silent, s.save(nil)
}

// survey gives the newest checkpoint, and the cohorts under each of its anchors or nil if silent.
func (v *visit) survey(ctx context.Context, patience time.Duration) (*wire.Charter, [][]*lineage.Proved, error) {
	for {
		charter := v.trust.Charter()
		found := make([][]*lineage.Proved, len(charter.Anchors))
		var arcs errgroup.Group
		arcs.SetLimit(arcsAtOnce)
		for i, anchor := range charter.Anchors {
			arcs.Go(func() (err error) {
				ctx, cancel := context.WithTimeout(ctx, patience)
				defer cancel()
				found[i], err = v.cohortsIn(ctx, anchor.Arc.Arc)
				for j, cohort := range found[i] {
					found[i][j] = v.lasting(ctx, cohort)
				}
				return err
			})
		}
		err := arcs.Wait()
		switch {
		case ctx.Err() != nil:
			return nil, nil, ctx.Err()
		case v.trust.Charter() != charter:
			continue // the ring had a newer checkpoint, perhaps with other anchors
		case !slices.ContainsFunc(found, func(cohorts []*lineage.Proved) bool { return cohorts != nil }):
			return nil, nil, fmt.Errorf("the ring does not answer; give a running peer's address with --via: %w", err)
		}
		return charter, found, nil
	}
}

// lasting picks the cohort to name. One that may be out of office is trusted to be the last of its
// stretch only if it answers a read.
func (v *visit) lasting(ctx context.Context, cohort *lineage.Proved) *lineage.Proved {
	sure, hoped := cohort.Lasting(0), cohort.Lasting(wire.TimeOf(time.Now()))
	if hoped.ID != sure.ID {
		if served, err := v.read(ctx, cohort.Arc.Arc); err == nil && served.ID == cohort.ID {
			return hoped
		}
	}
	return sure
}
