package safety

import (
	"errors"
	"slices"

	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	purposeComplaint = "complaint"
	purposeTimeout   = "timeout"
)

// ComplaintDigest is what a voter signs to ask the coordinator of a term to take over.
func (v *Voter) ComplaintDigest(term uint64) wire.Hash {
	return v.trust.Digest(purposeComplaint, &wire.TermVote{Cohort: v.cohort.ID, Term: term})
}

// TimeoutDigest is what a voter signs on leaving the terms before one, with the round of its highest certificate.
func (v *Voter) TimeoutDigest(term uint64, high wire.Round) wire.Hash {
	return v.trust.Digest(purposeTimeout, &wire.TermVote{Cohort: v.cohort.ID, Term: term, High: high})
}

// Complain signs a complaint, which binds the voter to nothing.
func (v *Voter) Complain(term uint64) *wire.Complaint {
	return &wire.Complaint{Cohort: v.cohort.ID, Term: term, Signature: v.signer.Sign(v.ComplaintDigest(term))}
}

// Promised is the term before which the voter will never vote again.
func (v *Voter) Promised() uint64 {
	if v.promises.End == nil {
		return 0
	}
	return v.promises.End.Term
}

func (v *Voter) checkEnd(end *wire.TermEnd) error {
	if end.Cohort != v.cohort.ID {
		return errOtherCohort
	}
	digest := v.ComplaintDigest(end.Term)
	return v.cohort.CheckQuorum(v.trust, &end.Complaints, v.cohort.Faults()+1, func(int) wire.Hash { return digest })
}

// Leave gives up the terms before one, if more than f voters asked for that.
func (v *Voter) Leave(end *wire.TermEnd) error {
	if end.Term <= v.Promised() {
		return errors.New("this voter has left those terms already")
	}
	if err := v.checkEnd(end); err != nil {
		return err
	}
	v.promises.End = end
	return nil
}

// TimeOut signs the voter's word that it has left the terms before Promised. A blank voter gives
// none, since it cannot tell what it has voted on, and nor does one whose disk may yet prove old.
func (v *Voter) TimeOut(deliver func(*wire.Timeout)) {
	end, high := v.promises.End, v.High()
	if end == nil || v.maySign() != nil || v.promises.Blank {
		return
	}
	statement := &wire.TermVote{Cohort: v.cohort.ID, Term: end.Term, High: RoundOf(high)}
	v.signDurably(purposeTimeout, statement, func(signature wire.Signature) {
		deliver(&wire.Timeout{End: *end, High: high, Signature: signature})
	})
}

// opens checks that a super-majority left the terms before one knowing nothing above parent.
func (v *Voter) opens(proof *wire.TermProof, term uint64, parent wire.Round) bool {
	if proof == nil || len(proof.Highs) != len(proof.Timeouts.Signatures) ||
		slices.ContainsFunc(proof.Highs, func(high wire.Round) bool { return high.After(parent) }) {
		return false
	}
	digest := func(i int) wire.Hash { return v.TimeoutDigest(term, proof.Highs[i]) }
	return v.cohort.CheckQuorum(v.trust, &proof.Timeouts, v.cohort.Quorum(), digest) == nil
}
