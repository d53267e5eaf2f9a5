package steward

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	maxRemembered = 16
	// maxSurveyed is how many of a survey's cohorts are told at once.
	maxSurveyed = 2
)

// ErrNoRing is the error of a steward who reached no peer.
var ErrNoRing = errors.New("the ring does not answer; give a running peer's address with --via")

// ErrUnsure is in the error for a checkpoint that some peers have, but too few of those that the steward can dial.
var ErrUnsure = errors.New("try `ringcohort publish --via ADDR` with a running voter's address")

// Publish hands the steward's newest checkpoint to the ring, and says how many peers showed that
// they have adopted it. Those must include an honest one: more than f voters of some cohort, in both
// halves of a ring that has several arcs in each, or of any ring if it revokes a key. A recovery needs only one,
// since every other arc may be lost too. A write-off needs only one peer: its arc may have no more, and the recovery will repeat it.
func (s *Steward) Publish(ctx context.Context, access Access) (adopted int, err error) {
	if s.trust != nil && s.trust.Charter().Serial == 0 {
		return 0, errors.New("this steward has no checkpoint to publish: make one with `ringcohort checkpoint`")
	}
	again := ErrUnsure.Error()
	aim, u := toBeSure, s.known.Unpublished
	writesOff := s.WritesOff()
	if u != nil && u.Revives || writesOff {
		aim = toSpread
	} else if s.revokesNewly() {
		aim = toRevoke
	}
	h, err := s.exchange(ctx, access, aim)
	switch {
	case err == nil && writesOff && len(h.agreeing()) > 0:
	case err == nil && !h.confirmed() && s.overtaken(u):
		return 0, errors.New("the ring has not confirmed the checkpoint, and may refuse it since the council has changed: " +
			"have another steward run the same command, and sign her draft. If the ring was out of reach, " + again)
	case errors.Is(err, ErrNoRing) || err == nil && len(h.agreeing()) == 0:
		return 0, errors.New("no peer confirmed the checkpoint: " + again)
	case err != nil:
		return 0, err
	case !h.confirmed() && h.halvesWith(h.confirms) != [2]bool{}:
		return 0, fmt.Errorf("%d peers have the checkpoint, but no arc confirmed it in one half of the ring, which may never hear of it: %w", len(h.agreeing()), ErrUnsure)
	case !h.confirmed():
		return 0, fmt.Errorf("too few voters of any one arc confirmed the checkpoint to be sure that it will spread: %w", ErrUnsure)
	}
	return len(h.agreeing()), s.checkCouncil(u)
}

// revokesNewly reports whether the steward's unpublished checkpoints, or else her newest, add to the keys that are revoked.
func (s *Steward) revokesNewly() bool {
	if s.trust == nil {
		return false
	}
	before := s.trust.Chain()
	before = before[:len(before)-1]
	if u := s.known.Unpublished; u != nil {
		before = u.Before
	}
	return slices.ContainsFunc(s.trust.Charter().Revoked, func(key wire.Key) bool {
		return !slices.ContainsFunc(before, func(c wire.SignedCharter) bool { return slices.Contains(c.Charter.Revoked, key) })
	})
}

// Refresh swaps checkpoints with the peers that the steward knows, since she never sees one that
// others completed. It gives up early only if nothing listens at any of their addresses.
func (s *Steward) Refresh(ctx context.Context, access Access) error {
	_, err := s.exchange(ctx, access, toLearn)
	return err
}

func (s *Steward) exchange(ctx context.Context, access Access, aim aim) (*herald, error) {
	trust, err := s.Trust()
	if err != nil {
		return nil, err
	}
	if err := s.dropIfHarmful(ctx, access); err != nil {
		return nil, err
	}
	if s.known.Unpublished != nil || len(access.Via) > 0 {
		aim = max(aim, toSpread)
	}
	h, err := s.swap(ctx, access, trust.Fork(), aim)
	if err != nil {
		return nil, err
	}
	s.heardRing = true
	var peers []wire.Hint
	if h.confirmed() {
		peers, s.known.Unpublished = slices.DeleteFunc(h.agreeing(), func(peer wire.Hint) bool { return host.Relayed(peer.Addr) }), nil
	}
	return h, errors.Join(trust.Restore(h.trust.Chain()...), s.save(peers[:min(len(peers), maxRemembered)]))
}

// unpublished is what a steward needs to take back checkpoints that never reached the ring.
type unpublished struct {
	// Before is her chain without them.
	Before []wire.SignedCharter `json:"before"`
	// Expires is when their anchors are too old to hand on, or zero.
	Expires wire.Time `json:"expires,omitzero"`
	// Revives is set if one recovers an arc, which another steward may do too.
	Revives bool `json:"revives,omitempty"`
	// Reanchors has the arcs that they anchor again, where another cohort may serve by now.
	Reanchors []wire.Arc `json:"reanchors,omitempty"`
	// Lossless is set if every recovery among them keeps all saved writes.
	Lossless bool `json:"lossless,omitempty"`
	// WriteOff is set if the last of them is one.
	WriteOff bool `json:"write_off,omitempty"`
	// Council is the last that they change to, if any.
	Council *wire.Council `json:"council,omitempty"`
	// Unseats is set if they revoke holders, and nobody has accepted an outage. counted is set if this very command took the census.
	Unseats bool `json:"unseats,omitempty"`
	// Ousts is set if half of the council or less could sign them, and they put a steward out.
	Ousts   bool `json:"ousts,omitempty"`
	counted bool
	// raced is set if other stewards could be revoking holders at the same time.
	raced bool
	// fresh is set if this very command completed the recovery, and has just seen its arc out.
	fresh bool
}

func (s *Steward) noteUnpublished(before []wire.SignedCharter, draft *Draft) {
	if s.known.Unpublished == nil {
		s.known.Unpublished = &unpublished{Before: before}
	}
	u := s.known.Unpublished
	u.Reanchors, u.WriteOff = append(u.Reanchors, draft.ReanchoredArcs()...), draft.WriteOff != nil
	if changes, err := draft.Changes(); err == nil && changes.Council != nil {
		u.Council = changes.Council
	}
	if draft.Revival != nil {
		u.Lossless = (u.Lossless || !u.Revives) && draft.isLossless()
	}
	// A new steward could not count the ring's voters before it has the checkpoint that names her.
	earlier, err := identity.NewTrust(identity.Ed25519, u.Before...)
	sat := err == nil && earlier.IsSteward(s.public.Root)
	u.Unseats, u.counted = sat && (u.Unseats || draft.Unseats) && !draft.outageAccepted, draft.counted
	u.raced = u.Unseats && !isMajority(earlier.Council())
	u.Ousts = sat && oustsWithoutMajority(earlier, s.trust.Charter())
	u.fresh = draft.sawSurvivors && !u.Revives
	if u.Revives = u.Revives || draft.Revival != nil; u.Expires == 0 && draft.movesAnchors() {
		u.Expires = draft.Checkpoint.Charter.Issued.Add(draftLife)
	}
}

func (u *unpublished) expired() bool {
	return u != nil && u.Expires != 0 && u.Expires < wire.TimeOf(time.Now())
}

func (u *unpublished) mayHarm() bool {
	return u != nil && (u.Revives || len(u.Reanchors) > 0 || u.expired() || u.Ousts || u.raced || u.Unseats && !u.counted)
}

// dropIfHarmful reads the ring before anything is handed to it. It forgets the checkpoints that the ring
// lacks if they would harm an arc: with anchors that are too old, or by unseating another's recovery, a cohort that has come back,
// or a voter that is needed by now.
func (s *Steward) dropIfHarmful(ctx context.Context, access Access) error {
	u := s.known.Unpublished
	if !u.mayHarm() {
		return nil
	}
	before, err := identity.NewTrust(identity.Ed25519, u.Before...)
	if err != nil {
		return err
	}
	theirs := before.Fork()
	if _, err := s.swap(ctx, access, theirs, toLearn); err != nil {
		return err
	}
	merged := theirs.Fork()
	if err := merged.Restore(s.trust.Chain()...); err != nil {
		return err
	}
	why := ""
	for _, mine := range merged.Charter().Anchors {
		switch inRing := theirs.AnchorAt(mine.Arc.Start); {
		case mine == inRing:
		case u.expired():
			why = "is over ten days old"
		case inRing.Generation > before.AnchorAt(mine.Arc.Start).Generation && inRing.Generation == mine.Generation:
			why = fmt.Sprintf("would undo another recovery of arc %s", mine.Arc.Arc)
		case mine.Generation > inRing.Generation && !u.fresh:
			back, err := s.stillServes(ctx, access, theirs.Fork(), mine)
			needed := !back
			if err == nil && needed && !u.Lossless {
				needed, err = s.lossStillNeeded(ctx, access, theirs, mine)
			}
			if err != nil {
				return err
			}
			if !needed {
				why = fmt.Sprintf("could throw away writes in arc %s, which serves again, has more voters back or does not answer", mine.Arc.Arc)
			}
		case slices.ContainsFunc(u.Reanchors, func(arc wire.Arc) bool { return arc.Overlaps(mine.Arc.Arc) }):
			back, err := s.servesUnder(ctx, access, theirs.Fork(), mine.Arc.Arc)
			if err != nil {
				return err
			}
			if back {
				why = fmt.Sprintf("would unseat another recovery or cohort of arc %s, which serves again", mine.Arc.Arc)
			}
		}
	}
	if why == "" && u.Unseats {
		next := *merged.Charter()
		next.Revoked = appendNew(slices.Clone(next.Revoked), s.announce(ctx, access, theirs, &next)...)
		if !u.counted || len(next.Revoked) > len(s.trust.Charter().Revoked) {
			if why, err = s.wouldStopAnArc(ctx, access, theirs, &next); err != nil {
				return err
			}
		}
	}
	if why == "" && u.Ousts { // this comes last, since its notice stays
		if why, err = s.mayBeOustedToo(ctx, access, theirs, merged.Charter()); err != nil {
			return err
		}
	}
	if why == "" {
		if merged.Fingerprint() == theirs.Fingerprint() {
			s.known.Unpublished = nil
		}
		return nil
	}
	if u.Unseats {
		s.announce(ctx, access, theirs, theirs.Charter()) // that she revokes nothing after all
	}
	dropped := fmt.Errorf("checkpoint %d never reached the ring and %s, so this steward has dropped it. "+
		"Delete its file, and run `ringcohort recover` for any arc that is out. Repeat any other command", s.trust.Charter().Serial, why)
	if undone := slices.DeleteFunc(slices.Clone(s.trust.Charter().Revoked), theirs.Revoked); len(undone) > 0 {
		dropped = fmt.Errorf("%w. These keys are not revoked after all, unless a peer that did not answer has their checkpoint: %s", dropped, undone)
	}
	s.trust, s.known.Unpublished = theirs, nil
	return errors.Join(dropped, s.save(nil))
}
