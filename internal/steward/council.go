package steward

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Stewards sign offline, so a change of council may be overruled in part after its command has ended. Whoever
// learns of that is told, whichever command she runs.

// warnOfCouncil says, once in each command, where the council is not as some change named it.
func (s *Steward) warnOfCouncil() {
	var warnings []string
	if council := s.trust.Council(); s.trust.CouncilsOverlap() {
		var roots []string
		for _, member := range council.Stewards {
			roots = append(roots, fmt.Sprintf("%.8s", member.Root))
		}
		warnings = append(warnings, fmt.Sprintf("changes of council missed each other, and were merged. The council is now %d of %s. "+
			"Keep that with `ringcohort checkpoint`, or name another with --council", council.Threshold, strings.Join(roots, ", ")))
	}
	for _, member := range s.trust.Unseated() {
		warnings = append(warnings, fmt.Sprintf("steward %.8s has no seat, since the change that named her missed one that put a steward out. "+
			"Seat her with `ringcohort checkpoint --council`, or run `ringcohort revoke %s`", member.Root, member.Admission))
	}
	for _, warning := range warnings {
		if s.Warn != nil && !slices.Contains(s.warned, warning) {
			s.warned = append(s.warned, warning)
			s.Warn(warning)
		}
	}
}

// ChangesCouncil reports whether what Publish has to hand on changes the council.
func (s *Steward) ChangesCouncil() bool {
	return s.known.Unpublished != nil && s.known.Unpublished.Council != nil
}

// checkCouncil fails if a change of council that has just been published is not in force. A new steward, who
// may take up the ring long after, needs only her seat.
func (s *Steward) checkCouncil(u *unpublished) error {
	now := s.trust.Council()
	unseated := func(member wire.Steward) bool {
		return !slices.Contains(now.Stewards, member)
	}
	if u == nil || u.Council == nil || now.Threshold == u.Council.Threshold && !slices.ContainsFunc(u.Council.Stewards, unseated) {
		return nil
	}
	before, err := identity.NewTrust(identity.Ed25519, u.Before...)
	if err != nil || !before.IsSteward(s.public.Root) && !unseated(s.public) {
		return err
	}
	return errors.New("another checkpoint has overruled this change of council, or part of it, though what it revokes stays revoked: " +
		"have a sitting steward run `ringcohort checkpoint --council` again")
}
