package steward

import (
	"errors"
	"slices"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
)

// What becomes of a checkpoint between its last signature and the ring's word that it has it.

// UnpublishedRecovery reports whether this steward has completed a recovery of an arc that the ring has not
// confirmed, and whether publishing it keeps every saved write.
func (s *Steward) UnpublishedRecovery(arc ring.Arc) (signed, lossless bool) {
	u := s.known.Unpublished
	if u == nil || !u.Revives {
		return false, false
	}
	before, err := identity.NewTrust(identity.Ed25519, u.Before...)
	anchor := lineage.AnchorAt(s.trust, arc.Start)
	return err == nil && anchor.Arc.Arc == arc && anchor.Generation > lineage.AnchorAt(before, arc.Start).Generation, u.Lossless
}

// isLossless reports whether a draft's recovery keeps every saved write.
func (d *Draft) isLossless() bool {
	earlier, err := identity.NewTrust(identity.Ed25519, d.Earlier...)
	if err != nil {
		return false
	}
	plan, err := d.Revival.plan(earlier)
	return err == nil && plan.Bears >= 0
}

// checkCouncil fails if a change of council that has just been published is not in force. A new steward, who
// may take up the ring long after, needs only her seat.
func (s *Steward) checkCouncil(u *unpublished) error {
	if u == nil || u.Council == nil || identity.RingID(u.Council) == identity.RingID(s.trust.Council()) {
		return nil
	}
	before, err := identity.NewTrust(identity.Ed25519, u.Before...)
	if err != nil || !before.IsSteward(s.public.Root) && slices.Contains(s.trust.Council().Stewards, s.public) {
		return err
	}
	return errors.New("another checkpoint has overruled this change of council, though what it revokes stays revoked: " +
		"have a sitting steward run `ringcohort checkpoint --council` again")
}
