package steward

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A write-off revokes voters that are gone for good, so that their arc can be recovered without them. It names
// only peers that do not answer, so no arc that is out holds it up. But one that serves may show that such a peer runs.

// allowWriteOff ends the visit.
func (s *Steward) allowWriteOff(ctx context.Context, v *visit, access Access, changes Changes) error {
	if err := s.checkMissing(ctx, v, access.patience(), changes); err != nil || changes.WriteOff.Depth == 0 {
		return err
	}
	v, err := s.visit(access)
	if err != nil {
		return err
	}
	defer v.loop.Close()
	_, found, err := s.surveySeats(ctx, v, access.patience(), changes)
	if err != nil {
		return err
	}
	out := append(silentArcs(found), changes.WriteOff.Arc)
	serving := slices.DeleteFunc(inOffice(found), func(c *lineage.Proved) bool { return slices.Contains(out, c.Arc.Arc) })
	c, err := s.takeCensus(ctx, v, access.patience(), []finding{{cohorts: serving}}, changes)
	if err != nil {
		return err
	}
	return c.checkQuorums(&wire.Charter{Revoked: changes.Revoke})
}

// checkMissing waits out its patience, since a voter that runs may be slow to answer.
func (s *Steward) checkMissing(ctx context.Context, v *visit, patience time.Duration, changes Changes) error {
	arc := changes.WriteOff.Arc
	_, count, err := s.muster(ctx, v, patience, arc)
	if err != nil {
		return err
	}
	v.until(ctx, patience, func() bool { return slices.ContainsFunc(changes.Revoke, count.Answered) })
	v.loop.Close()
	// This comes first, since a peer that answers is present only once it has synced.
	if i := slices.IndexFunc(changes.Revoke, count.Answered); i >= 0 {
		return fmt.Errorf("peer %.8s answers, so it is not missing: run `ringcohort recover` again. "+
			"If it will not halt, use `ringcohort revoke --accept-outage`", changes.Revoke[i])
	}
	if count.Headcount().Present == 0 {
		return cmp.Or(ctx.Err(), noneAnswered(arc))
	}
	for _, key := range changes.Revoke {
		if !count.Concerns(key) || s.trust.IsIssuer(key) {
			return fmt.Errorf("%.8s has no seat in arc %s: name voters that `ringcohort recover --accept-loss` lists, or use `ringcohort revoke`", key, arc)
		}
	}
	s.voters = append(s.voters, v.holders...)
	return ctx.Err()
}

// checkWriteOff keeps other changes from passing under a write-off's checks.
func (c Changes) checkWriteOff() error {
	switch {
	case c.WriteOff == nil:
	case len(c.End)+len(c.Dismiss)+len(c.Clients) > 0 || c.Council != nil:
		return errors.New("a write-off may only revoke voters: draft a new one")
	case len(c.Revoke) == 0:
		return errors.New("these voters are revoked already: run `ringcohort recover` again")
	}
	return nil
}

// WritesOff reports whether the checkpoint that Publish has to hand on is a write-off.
func (s *Steward) WritesOff() bool { return s.known.Unpublished != nil && s.known.Unpublished.WriteOff }
