package handoff

import (
	"cmp"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Each question and answer is signed with the whole question in it, and this file alone signs and checks them.

const (
	purposeQuestion = "copy question"
	purposeStanding = "copy"
)

// SignAsk signs a question with its receiver's key.
func SignAsk(t *identity.Trust, receiver identity.Signer, q wire.CopyQuestion) *wire.CopyAsk {
	return &wire.CopyAsk{Question: q, Signature: receiver.Sign(t.Digest(purposeQuestion, &q))}
}

// SignReport signs an answer with its voter's key.
func SignReport(t *identity.Trust, voter identity.Signer, standing wire.CopyStanding) *wire.CopyReport {
	return &wire.CopyReport{Standing: standing, Signature: voter.Sign(t.Digest(purposeStanding, &standing))}
}

func soundAsk(t *identity.Trust, ask *wire.CopyAsk) bool {
	q := &ask.Question
	return t.Verify(identity.Claim{Key: q.Receiver, Digest: t.Digest(purposeQuestion, q), Signature: ask.Signature})
}

// soundReport checks that a report is its voter's, and vouches for no state but the one asked about.
func soundReport(t *identity.Trust, m *wire.CopyReport) bool {
	q, vouch, parts := &m.Standing.Question, m.Standing.Vouch, m.Standing.Parts
	asked := func(base *wire.Base) bool { return q.Hold && base.Cohort == q.Cohort && base.Height == q.Height }
	if vouch != nil && !asked(&vouch.Base) || parts != nil && !asked(&parts.Base) {
		return false
	}
	return t.Verify(identity.Claim{Key: q.Voter, Digest: t.Digest(purposeStanding, &m.Standing), Signature: m.Signature})
}

// question is what the present attempt asks of a voter.
func (k *Copy) question(voter wire.Key) wire.CopyQuestion {
	return wire.CopyQuestion{
		Cohort: k.cohort.ID, Receiver: k.copier.self, Voter: voter, Nonce: k.nonce,
		Hold: k.phase != surveying, Height: k.height, Gentle: k.audit != nil,
	}
}

// sameQuestion leaves out what may change as one question is repeated.
func sameQuestion(a, b wire.CopyQuestion) bool {
	a.Seq, a.Scan = b.Seq, b.Scan
	return a == b
}

// nextSeq takes the clock as a floor, so that the numbers rise across restarts too.
func (c *Copier) nextSeq() uint64 {
	c.lastSeq = max(c.lastSeq+1, uint64(max(0, wire.TimeOf(c.config.Host.Now()))))
	return c.lastSeq
}

// supersedes orders one voter's answers to one question, whatever order they arrive in.
func supersedes(a, b *wire.CopyStanding) bool {
	progress := func(s *wire.CopyStanding) int {
		if s.Vouch != nil {
			return int(wire.HoldingNever) + 1
		}
		return int(s.Holding)
	}
	return cmp.Or(cmp.Compare(a.Question.Seq, b.Question.Seq), cmp.Compare(progress(a), progress(b)),
		len(partsOf(a))-len(partsOf(b)), cmp.Compare(a.Height, b.Height)) >= 0
}
