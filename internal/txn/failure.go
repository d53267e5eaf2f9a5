package txn

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// A failed check or op in one arc is the outcome of the request in its others too.
//
// An op that does not suit its key is the outcome only if the other arcs' checks held at the same instant. So its arc
// says no, and yet places an intent, which no evidence can commit. Its memos are those of a yes, with the failure as their Detail.

// vote is what a position that remembers a yes has said.
func (m *memo) vote() (wire.Verdict, string) {
	switch {
	case m.Verdict != wire.VerdictYes || m.Detail == "":
		return m.Verdict, ""
	case m.Detail == firmDetail:
		return wire.VerdictFirm, ""
	}
	return wire.VerdictWrongKind, m.Detail
}

// HoldsIntent reports whether a vote's arc has locked its keys, and so needs a resolution.
func HoldsIntent(vote *wire.Result) bool {
	return vote.Verdict == wire.VerdictYes || vote.Verdict == wire.VerdictFirm || vote.Verdict == wire.VerdictWrongKind && vote.Shared
}

// FailsEverywhere reports whether one arc's verdict is to become the outcome in a transaction's others,
// though they have not voted. Nobody ever sends a loan's id again.
func FailsEverywhere(t *wire.Txn, verdict wire.Verdict) bool {
	return isOutcome(verdict) && Writes(t) && !isLoan(t)
}

// outweighs orders outcomes, with no ties. Checks are judged before ops.
func (f failure) outweighs(other failure) bool {
	if f.verdict == other.verdict {
		return f.detail < other.detail
	}
	return other.verdict != wire.VerdictCheckFailed
}

// isShownFailure reports whether a signed attempt comes with its failure elsewhere, which this arc can
// take. One that is late may have been kept by a lying arc, and another attempt's yes must stand until it is resolved.
func (p *part) isShownFailure() bool {
	pending := func(m memo) bool { return m.Verdict == wire.VerdictYes }
	return FailsEverywhere(p.txn, p.heard.failed.verdict) &&
		p.Time <= p.txn.Deadline && !slices.ContainsFunc(p.memos, pending)
}

// failureUntaken is the Detail of a resolution whose failure the arc could not take on its word alone.
const failureUntaken = "the request is not known here"

// WantsRequest reports whether an arc that has had a failure's resolution needs the signed request to take it.
func WantsRequest(resolved *wire.Result) bool { return resolved.Detail == failureUntaken }

// takesFailure reports whether another arc's outcome is to become this one's too. That arc's word must not bar
// an id that the app never sent here, so this one must have voted on the request itself.
func (p *part) takesFailure() bool {
	m := &p.memos[0]
	voted := m.Verdict == wire.VerdictYes && m.Body == p.body || isOutcome(m.Verdict) && m.Verdict != p.heard.failed.verdict && p.sameRequest(m)
	return !p.reads && p.heard.failed.verdict != 0 && voted && !isInherited(*m)
}

// takeFailure puts another arc's outcome in place of this one's vote, for as long as that would have lasted.
func (p *part) takeFailure() {
	verdict := p.memos[0].Verdict
	for i := range p.memos {
		if m := &p.memos[i]; m.Verdict == verdict {
			m.Memo = wire.Memo{
				Expires: m.Expires, Floor: max(m.Floor, min(p.txn.Deadline, m.Expires)), Verdict: p.heard.failed.verdict,
				Detail: p.heard.failed.detail, Shape: m.Shape, Outline: m.Outline, Secret: m.Secret, Tag: m.Tag, Era: m.Era, Stamp: ownFailure,
				Lasting: m.Lasting,
			}
			p.saveMemo(m)
		}
	}
}
