package steward

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/jsonfile"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Draft is a checkpoint on its way round the stewards, with all that one needs to judge it offline.
type Draft struct {
	jsonfile.Notice
	Checkpoint wire.SignedCharter `json:"checkpoint"`
	// Earlier leads from the charter to the checkpoint that this one follows.
	Earlier []wire.SignedCharter `json:"earlier"`
	// Proofs has a lineage for each anchor that has changed.
	Proofs []Proof `json:"proofs,omitempty"`
	// Reanchored has the proofs that begin from an earlier checkpoint than the newest.
	Reanchored []Reanchoring `json:"reanchored,omitempty"`
	// Deferred counts the anchors that it leaves to the next checkpoint.
	Deferred int `json:"deferred,omitempty"`
	// Revival stands in for the proof of an arc that is being recovered.
	Revival *Revival `json:"revival,omitempty"`
	// MoreRevivals has the arcs after the first. With any, no arc may lose a write.
	MoreRevivals []Revival `json:"more_revivals,omitempty"`
	// LeftOut tells the drafter which arcs of her order could not be recovered.
	LeftOut []Prospect `json:"-"`
	// Cards are those that the checkpoint keeps, and those that its signers have issued.
	Cards []wire.Card `json:"cards,omitempty"`
	// Unseats is set if it may revoke holders, so that its last signer must look at their arcs again.
	Unseats bool `json:"unseats,omitempty"`
	// Clients are the revoked keys that the drafter has seen to be apps' or devices'.
	Clients []wire.Key `json:"clients,omitempty"`
	// WriteOff is as in Changes. The last signer checks it.
	WriteOff *wire.Arc `json:"write_off,omitempty"`
	// RevokesAgain is set if it repeats a revocation, which some arc may lack.
	RevokesAgain bool `json:"revokes_again,omitempty"`
	// sawSurvivors is set if this command has found its arcs as its recoveries say.
	sawSurvivors bool
	// counted is set if this command has taken its census, and outageAccepted if it may stop an arc.
	counted, outageAccepted bool
	// findings is the directory of the survey that made it, if that was by this command.
	findings string
}

// Revivals has one for each arc that the draft recovers.
func (d *Draft) Revivals() []*Revival {
	if d.Revival == nil {
		return nil
	}
	all := []*Revival{d.Revival}
	for i := range d.MoreRevivals {
		all = append(all, &d.MoreRevivals[i])
	}
	return all
}

// movesAnchors is true of a draft that grows too old to sign or publish.
func (d *Draft) movesAnchors() bool { return len(d.Proofs)+len(d.Reanchored) > 0 }

// DraftCheckpoint names the cohort of every arc that proves it is serving. Any other keeps its old
// anchor, and is listed as silent, so that one lost arc cannot hold up a revocation.
func (s *Steward) DraftCheckpoint(ctx context.Context, access Access, changes Changes) (draft *Draft, silent []ring.Arc, err error) {
	access.everyPeer = changes.Reanchor
	v, err := s.visit(access)
	if err != nil {
		return nil, nil, err
	}
	defer v.loop.Close()
	old, found, err := s.surveyFor(ctx, v, access.patience(), changes)
	if err != nil {
		return nil, nil, err
	}
	if err := s.trust.Restore(v.trust.Chain()...); err != nil {
		return nil, nil, err
	}
	last, err := jsonfile.ReadOptional[lastSigned](s.path(signedFile))
	if err != nil {
		return nil, nil, err
	}
	draft = &Draft{Earlier: s.trust.Chain(), Clients: changes.Clients, WriteOff: changes.WriteOff}
	if changes.renews() {
		draft.findings = s.path(surveyDir)
		s.warnOfResumed(found)
	}
	if changes.Reanchor {
		if draft.Reanchored, err = s.reanchor(ctx, access, found, changes.From); err != nil {
			return nil, nil, err
		}
		if err := draft.CheckReanchoring(changes.AcceptLoss); err != nil {
			return nil, nil, err
		}
	}
	next := &draft.Checkpoint.Charter
	*next = *old
	next.Serial, next.Issued, next.Anchors = max(old.Serial, last.Serial)+1, wire.TimeOf(time.Now()), nil
	if changes.Council != nil {
		next.Serial = max(next.Serial, old.Serial+councilSerialStep)
	}
	silent = draft.takeFindings(old, found)
	if !changes.Any() && changes.revivals == nil && len(draft.Reanchored) == 0 && !changes.AcceptOutage && allSilent(found) {
		return nil, nil, cmp.Or(s.checkNoRecoveryUndone(next.Anchors),
			errors.New("no arc answers with proof. If their holders are up and new clients cannot verify them, add --reanchor. "+
				"If their status asks for a checkpoint, add --accept-outage"))
	}
	if err := changes.applyTo(s.trust, next); err != nil {
		return nil, nil, err
	}
	if err := checkChanges(s.trust, next); err != nil {
		return nil, nil, err
	}
	applied := draft.changesTo(s.trust)
	draft.RevokesAgain = changes.revokes() && !applied.revokes()
	if err := applied.checkWriteOff(); err != nil {
		return nil, nil, err
	}
	if applied.WriteOff != nil {
		if err := s.allowWriteOff(ctx, v, access, applied); err != nil {
			return nil, nil, err
		}
	}
	if draft.Unseats = applied.mayUnseat(); draft.Unseats {
		c, err := s.takeCensus(ctx, v, access.patience(), found, applied)
		if err != nil {
			return nil, nil, err
		}
		v.loop.Close()
		draft.Cards = c.keep(next, applied.End)
		if err := s.allow(c, next, changes.AcceptOutage); err != nil {
			return nil, nil, err
		}
		draft.counted, draft.outageAccepted = true, changes.AcceptOutage
		for _, member := range c.unseated(next) {
			revoke(next, member) // placement knows a member by its key, and not by its issuer's
		}
	}
	leaveOutLists(s.trust, next)
	identity.Root(next)
	s.remember(v, found)
	return draft, silent, s.save(nil)
}

func (c Changes) renews() bool { return !c.KeepAnchors && c.revivals == nil }

func (s *Steward) surveyFor(ctx context.Context, v *visit, patience time.Duration, changes Changes) (*wire.Charter, []finding, error) {
	plan := surveyPlan{patience: patience, everyArc: changes.mayUnseat() || changes.Council != nil, revivals: changes.revivals}
	switch {
	case changes.renews():
		plan.renew = cmp.Or(changes.Oldest, math.MaxInt)
	case changes.KeepAnchors && plan.everyArc:
		return s.surveySeats(ctx, v, patience, changes)
	}
	return s.survey(ctx, v, plan)
}

// takeFindings fills in a draft's anchors, with their proofs and dates.
func (d *Draft) takeFindings(old *wire.Charter, found []finding) (silent []ring.Arc) {
	next, before := &d.Checkpoint.Charter, identity.Renewed(old)
	var dates []wire.Time
	for i, f := range found {
		next.Anchors, d.Proofs, silent = append(next.Anchors, f.anchors...), append(d.Proofs, f.proofs...), append(silent, f.silent...)
		dates = append(dates, slices.Repeat([]wire.Time{cmp.Or(f.renewed, before[i])}, len(f.anchors))...)
		if f.deferred {
			d.Deferred++
		}
	}
	identity.SetRenewed(next, dates)
	return silent
}

// Recheck looks at the ring before a draft's last signature, which may come days after its first.
// Only a draft that could stop an arc, or replace its cohort, cannot do without that.
func (s *Steward) Recheck(ctx context.Context, access Access, draft *Draft, acceptOutage bool) error {
	if err := s.trust.AdoptAll(draft.Earlier); err != nil {
		return err
	}
	next := &draft.Checkpoint.Charter
	draft.outageAccepted = acceptOutage
	err := s.Refresh(ctx, access)
	if errors.Is(err, ErrNoRing) && draft.Revival == nil && draft.WriteOff == nil && len(draft.Reanchored) == 0 && (acceptOutage || !draft.Unseats) && !oustsWithoutMajority(s.trust, next) {
		return nil
	}
	if err != nil || s.Has(draft) {
		return err
	}
	if err := s.judge(ctx, draft); err != nil {
		return err
	}
	revivals := draft.Revivals()
	unfit := make([]error, len(revivals))
	eachArc(len(revivals), func(i int) { unfit[i] = s.checkSurvivors(ctx, access, revivals[i]) })
	if err := errors.Join(unfit...); err != nil {
		return err
	}
	draft.sawSurvivors, access.everyPeer = true, len(draft.Reanchored) > 0
	v, err := s.visit(access)
	if err != nil {
		return err
	}
	defer v.loop.Close()
	if err := s.checkProvable(ctx, v, access.patience(), draft); err != nil {
		return err
	}
	if err := s.checkOutOfReach(ctx, v, access.patience(), draft); err != nil {
		return err
	}
	changes, err := draft.Changes()
	if err != nil {
		return err
	}
	if changes.WriteOff != nil {
		return s.allowWriteOff(ctx, v, access, changes)
	}
	if !changes.mayUnseat() {
		return nil
	}
	_, found, err := s.surveySeats(ctx, v, access.patience(), changes)
	if err != nil {
		return err
	}
	c, err := s.takeCensus(ctx, v, access.patience(), found, changes)
	if err != nil {
		return err
	}
	s.remember(v, found)
	draft.counted = true
	return s.allow(c, next, acceptOutage)
}

// allow checks a checkpoint against a census, and notes whom Publish should tell first.
func (s *Steward) allow(c *census, next *wire.Charter, acceptOutage bool) error {
	if err := cmp.Or(c.checkQuorums(next), c.checkSilent()); err != nil && !acceptOutage {
		return err
	}
	if oustsWithoutMajority(s.trust, next) && slices.ContainsFunc(c.unproved, func(arc ring.Arc) bool { return arc.Start == 0 }) {
		return errors.New("half of the council or less puts a steward out only while the ring's first arc serves them, or the others could " +
			"do the same behind a cut, and nobody would be left. Start that arc's holders, or recover it first")
	}
	unseated, staying := c.hints(next)
	s.unseated = unseated
	if len(unseated) > 0 && len(staying) > 0 {
		return s.replacePeers(staying)
	}
	return nil
}

// remember ends a visit, and notes a few cohorts whose voters Publish can tell.
func (s *Steward) remember(v *visit, found []finding) {
	v.loop.Close()
	for _, cohort := range inOffice(found) {
		if len(s.surveyed) == maxSurveyed {
			return
		}
		s.surveyed = append(s.surveyed, cohort.Cohort)
		for _, voter := range cohort.Voters {
			for _, addr := range v.addrs[voter.ID] {
				s.voters = append(s.voters, wire.Hint{ID: voter.ID, Addr: addr})
			}
		}
	}
}
