package steward

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternfield/ringcohort/internal/jsonfile"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Draft is a checkpoint on its way round the stewards, with all that one needs to judge it offline.
type Draft struct {
	Checkpoint wire.SignedCharter `json:"checkpoint"`
	// Earlier leads from the charter to the checkpoint that this one follows.
	Earlier []wire.SignedCharter `json:"earlier"`
	// Proofs has a lineage for each anchor that has changed.
	Proofs []wire.Lineage `json:"proofs"`
	// Revival stands in for the proof of an arc that is being recovered.
	Revival *Revival `json:"revival,omitempty"`
	// Cards are those that the checkpoint keeps, and those that its signers have issued.
	Cards []wire.Card `json:"cards,omitempty"`
	// Unseats is set if it revokes holders, so that its last signer must look at their arcs again.
	Unseats bool `json:"unseats,omitempty"`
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
		for _, held := range found[i] {
			cohort, plan := held.lasting, changes.revival
			if plan != nil && cohort.Arc == plan.Lost.Arc && cohort.Generation == plan.Lost.Generation {
				next.Anchors = append(next.Anchors, plan.Revived.Anchor())
				continue
			}
			next.Anchors = append(next.Anchors, cohort.Anchor())
			if cohort.ID != anchor.Cohort {
				draft.Proofs = append(draft.Proofs, *cohort.Proof(s.trust, old.Serial, wire.Hash{}))
			}
		}
	}
	if err := changes.applyTo(s.trust, next); err != nil {
		return nil, nil, err
	}
	if err := checkChanges(s.trust, next); err != nil {
		return nil, nil, err
	}
	applied := changesTo(s.trust, next)
	if len(applied.End) > 0 && len(silent) > 0 && !changes.AcceptOutage {
		return nil, nil, fmt.Errorf("arc %s does not answer, so its voters' cards might not be kept: start one of its holders, or add --accept-outage", silent[0])
	}
	c, err := s.takeCensus(ctx, v, access.patience(), inOffice(found), applied)
	if err != nil {
		return nil, nil, err
	}
	v.loop.Close()
	draft.Cards = c.keep(next, applied.End)
	if err := s.allow(c, next, changes.AcceptOutage); err != nil {
		return nil, nil, err
	}
	for _, member := range c.unseated(next) {
		revoke(next, member) // placement knows a member by its key, and not by its issuer's
	}
	draft.Unseats = len(c.cohorts) > 0
	return draft, silent, s.save(nil)
}

// Recheck looks at the ring before a draft's last signature, which may come days after its first.
// Only a draft that could stop an arc, or replace its cohort, cannot do without that.
func (s *Steward) Recheck(ctx context.Context, access Access, draft *Draft, acceptOutage bool) error {
	if err := s.trust.AdoptAll(draft.Earlier); err != nil {
		return err
	}
	next := &draft.Checkpoint.Charter
	err := s.Refresh(ctx, access)
	if errors.Is(err, ErrNoRing) && draft.Revival == nil && (acceptOutage || !draft.Unseats) {
		return nil
	}
	if err != nil || s.Has(draft) {
		return err
	}
	if err := s.judge(draft); err != nil {
		return err
	}
	changes := changesTo(s.trust, next)
	if len(changes.Revoke)+len(changes.End) == 0 {
		return nil
	}
	v, err := s.visit(access)
	if err != nil {
		return err
	}
	defer v.loop.Close()
	_, found, err := v.survey(ctx, access.patience())
	if err != nil {
		return err
	}
	c, err := s.takeCensus(ctx, v, access.patience(), inOffice(found), changes)
	if err != nil {
		return err
	}
	v.loop.Close()
	return s.allow(c, next, acceptOutage)
}

// allow checks a checkpoint against a census, and notes whom Publish should tell first.
func (s *Steward) allow(c *census, next *wire.Charter, acceptOutage bool) error {
	if err := c.checkQuorums(next); err != nil && !acceptOutage {
		return err
	}
	unseated, staying := c.hints(next)
	if len(unseated) > 0 && len(staying) > 0 {
		s.known.Peers = staying
	}
	s.unseated = unseated
	return nil
}

// held is an arc's cohort in office, and the one that a checkpoint can name for it.
type held struct{ inOffice, lasting *lineage.Proved }

func inOffice(found [][]held) (cohorts []*lineage.Proved) {
	for _, arc := range slices.Concat(found...) {
		cohorts = append(cohorts, arc.inOffice)
	}
	return cohorts
}

// survey gives the newest checkpoint, and the cohorts under each of its anchors or nil if silent.
func (v *visit) survey(ctx context.Context, patience time.Duration) (*wire.Charter, [][]held, error) {
	for {
		charter := v.trust.Charter()
		found := make([][]held, len(charter.Anchors))
		var arcs errgroup.Group
		arcs.SetLimit(arcsAtOnce)
		for i, anchor := range charter.Anchors {
			arcs.Go(func() error {
				ctx, cancel := context.WithTimeout(ctx, patience)
				defer cancel()
				cohorts, err := v.cohortsIn(ctx, anchor.Arc.Arc)
				for _, cohort := range cohorts {
					found[i] = append(found[i], held{cohort, v.lasting(ctx, cohort)})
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
		case !slices.ContainsFunc(found, func(cohorts []held) bool { return cohorts != nil }):
			return nil, nil, fmt.Errorf("%w: %w", ErrNoRing, err)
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
