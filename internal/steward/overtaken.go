package steward

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/jsonfile"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A checkpoint that a change of council overtakes may be refused by the ring, or by part of it, and stay with some stewards
// only. They cannot tell which, so they keep it, and sign the draft of a steward who lacks it if that repeats its revocations and quotas.

const startAfresh = "delete " + knownFile + ", run `ringcohort sign` on the change of council, and repeat the overtaken command, since what it revoked may still work"

// followed gives what a draft follows. That must be what this steward has, but for overtaken checkpoints of her own,
// since she is shown only the difference from it.
func (s *Steward) followed(draft *Draft) (*identity.Trust, error) {
	old := s.trust.Charter()
	stale := fmt.Errorf("the draft does not follow checkpoint %d, this steward's newest: draft a new one", old.Serial)
	earlier, err := identity.NewTrust(identity.Ed25519, draft.Earlier...)
	switch {
	case err != nil:
		return nil, stale
	case earlier.Ring != s.trust.Ring:
		return nil, errOtherRing
	case sameCharter(earlier, s.trust):
		return earlier, nil
	}
	both := s.trust.Fork()
	if !s.refusedBy(earlier) || both.Restore(draft.Earlier...) != nil {
		return nil, stale
	}
	if !sameCharter(both, s.trust) {
		return nil, fmt.Errorf("the draft follows a checkpoint that a change of council overtook, and that this steward lacks: draft it here instead%s. "+
			"If that is refused too, its author must %s", revokingAgain(earlier.Charter(), s.trust.Revoked), startAfresh)
	}
	revoked := func(key wire.Key) bool {
		return earlier.Revoked(key) || slices.Contains(draft.Checkpoint.Charter.Revoked, key)
	}
	if again := revokingAgain(old, revoked) + settingAgain(old, &draft.Checkpoint.Charter); again != "" {
		return nil, fmt.Errorf("the draft's author lacks a checkpoint that a change of council overtook: have her draft it again%s", again)
	}
	return earlier, nil
}

// refusedBy reports whether another party has the steward's newest checkpoint and her council, and would take nothing more from her.
func (s *Steward) refusedBy(other *identity.Trust) bool {
	offered := other.Fork()
	return other.Charter().Serial == s.trust.Charter().Serial && identity.RingID(other.Council()) == identity.RingID(s.trust.Council()) &&
		offered.AdoptAll(s.trust.Chain()) == nil && sameCharter(offered, other)
}

// followRecovery takes in the chain on which another steward is recovering an arc. If that lacks a recovery of the arc which
// was overtaken, this steward sets it aside. Part of the ring may have it, so it stays among the rivals. Only its signers
// have its cohort for that, so any other steward refuses.
func (s *Steward) followRecovery(chain []wire.SignedCharter, arc ring.Arc) error {
	if _, err := s.Trust(); err != nil {
		return err
	}
	if err := s.trust.AdoptAll(chain); err != nil {
		return err
	}
	if theirs, err := identity.NewTrust(identity.Ed25519, chain...); err == nil && s.refusedBy(theirs) {
		return s.setAsideRecovery(theirs, arc)
	}
	return nil
}

func (s *Steward) setAsideRecovery(theirs *identity.Trust, arc ring.Arc) error {
	generation := theirs.AnchorAt(arc.Start).Generation
	if s.trust.AnchorAt(arc.Start).Generation <= generation {
		return nil
	}
	rest := slices.DeleteFunc(slices.Clone(s.trust.Chain()), func(c wire.SignedCharter) bool {
		return slices.ContainsFunc(c.Charter.Anchors, func(a wire.Anchor) bool { return a.Arc.Contains(arc.Start) && a.Generation > generation })
	})
	own, err := identity.NewTrust(identity.Ed25519, rest...)
	if err = cmp.Or(err, theirs.Restore(rest...)); err != nil {
		return err
	}
	if !sameCharter(theirs, own) { // she has all that the sitting council signed, so former keys may have forged the rest
		return fmt.Errorf("the recovery follows a checkpoint that a change of council overtook, and that this steward lacks: its author must %s", startAfresh)
	}
	for _, anchor := range s.trust.Charter().Anchors {
		if anchor.Generation > own.AnchorAt(anchor.Arc.Start).Generation && s.signedRecovery(anchor) == nil {
			return fmt.Errorf("the author lacks a recovery of arc %s that this steward did not sign, and that may serve: "+
				"if its signers say that it never began, %s", anchor.Arc.Arc, startAfresh)
		}
	}
	if again := revokingAgain(s.trust.Charter(), theirs.Revoked); again != "" {
		return fmt.Errorf("the recovery's author lacks a checkpoint that a change of council overtook: have her repeat that first%s", again)
	}
	for i, r := range s.known.Revived {
		if s.trust.AnchorAt(r.Arc.Start) != theirs.AnchorAt(r.Arc.Start) {
			s.known.Revived[i].Signed = 0 // it cannot be finished, so nothing waits for it
		}
	}
	s.trust, s.known.Unpublished = own, nil
	return nil
}

// signedRecovery is the cohort that an anchor names, if this steward signed the recovery which began it, or else nil.
func (s *Steward) signedRecovery(anchor wire.Anchor) *lineage.Cohort {
	if i := slices.IndexFunc(s.known.Revived, func(r revived) bool { return r.Hash() == anchor.Cohort }); i >= 0 {
		return &lineage.Cohort{Cohort: s.known.Revived[i].Cohort}
	}
	return nil
}

func sameCharter(a, b *identity.Trust) bool {
	return identity.CharterDigest(a.Charter()) == identity.CharterDigest(b.Charter())
}

// revokingAgain names the command for those of a charter's revocations that are missing elsewhere, if there are any.
func revokingAgain(charter *wire.Charter, revoked func(wire.Key) bool) string {
	var ended, rest []string
	for _, key := range charter.Revoked {
		switch {
		case revoked(key):
		case hasClause(charter, wire.ClauseKeep, key):
			ended = append(ended, key.String())
		default:
			rest = append(rest, key.String())
		}
	}
	var advice string
	if len(rest) > 0 {
		advice = fmt.Sprintf(", with `ringcohort revoke %s`", strings.Join(rest, " "))
	}
	if len(ended) > 0 {
		advice += fmt.Sprintf(", with `ringcohort revoke %s --keep-existing`", strings.Join(ended, " "))
	}
	return advice
}

// settingAgain names the commands for those of a charter's quotas that the next does not supersede. Some arcs may go by them.
func settingAgain(charter, next *wire.Charter) (advice string) {
	set, merged := identity.Quotas(next.Clauses), identity.Quotas(slices.Concat(next.Clauses, charter.Clauses))
	for _, clause := range charter.Clauses {
		if clause.Kind == wire.ClauseQuota && len(clause.IDs) == 1 && !sameClause(set[clause.IDs[0]], merged[clause.IDs[0]]) {
			advice += fmt.Sprintf(", with `ringcohort quota %s SIZE`", clause.IDs[0])
		}
	}
	return advice
}

// overtaken reports whether the council has changed under a steward's unpublished checkpoints.
func (s *Steward) overtaken(u *unpublished) bool {
	if u == nil || u.Council != nil {
		return false
	}
	before, err := identity.NewTrust(identity.Ed25519, u.Before...)
	return err == nil && identity.RingID(before.Council()) != identity.RingID(s.trust.Council())
}

// follows has the number of the checkpoint on which a steward's last signature builds, if that skipped numbers.
// It is not in signed.json, where the second release would refuse it.
type follows struct {
	Digest wire.Hash `json:"digest"`
	Serial uint64    `json:"serial"`
}

func (s *Steward) noteFollows(last *lastSigned) error {
	if s.trust == nil || last.Serial <= s.trust.Charter().Serial+1 {
		return nil
	}
	return jsonfile.Write(s.path(followsFile), follows{Digest: last.Digest, Serial: s.trust.Charter().Serial}, jsonfile.Public)
}

// mayComplete reports whether the draft that a steward signed last may be completed, or has been, without her knowing.
// Once the ring has gone on without it, its last signer is refused. Only the ring can say that it did go on without it.
func (s *Steward) mayComplete(last *lastSigned) (bool, error) {
	serial := s.trust.Charter().Serial
	if last.Serial <= serial {
		return false, nil
	}
	base, err := jsonfile.ReadOptional[follows](s.path(followsFile))
	if err != nil {
		return false, err
	}
	return !s.heardRing || base.Digest != last.Digest || serial <= base.Serial, nil
}
