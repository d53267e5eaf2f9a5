package v7

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// maxQuotedBytes is how much is kept of the words of another arc, which may lie.
	maxQuotedBytes = 100
)

// Writes reports whether a transaction has any op but gets, or an ask about its room.
func Writes(t *wire.Txn) bool {
	for i := range t.Ops {
		if t.Ops[i].Kind != wire.OpGet && !asksRoom(&t.Ops[i]) {
			return true
		}
	}
	return false
}

// testimony is what an entry's evidence says about one attempt, for its keys outside an arc.
type testimony struct {
	// no is whether any arc refused the attempt.
	no bool
	// yes is whether every one of those keys is covered by a yes.
	yes bool
	// accepted is whether any arc said yes, and signed whether any has seen its app's signature.
	accepted, signed bool
	// repeated is whether any arc has found that the request has committed already.
	repeated bool
	// failed is set if an arc has made a failed check or op the request's outcome.
	failed failure
}

// hear gives the same whatever the evidence's order, from rules 7 on.
func (c *Context) hear(evidence []wire.Receipt, t *wire.Txn, body *wire.Hash, others []ring.Position) testimony {
	var heard testimony
	var covered [MaxKeys]bool
	for r := range evidence {
		for i := range evidence[r].Results {
			result := &evidence[r].Results[i].Result
			if !isAbout(result, body) || !isVote(result, t, c.Arc, others) {
				continue
			}
			heard.no = heard.no || result.Verdict.No()
			failed := failure{result.Verdict, result.Detail[:min(len(result.Detail), maxQuotedBytes)]}
			if isOutcome(result.Verdict) && (c.rules6() || failed.outweighs(heard.failed)) {
				heard.failed = failed
			}
			heard.accepted = heard.accepted || result.Verdict.Yes()
			heard.repeated = heard.repeated || result.Verdict == wire.VerdictDuplicate
			heard.signed = heard.signed || heard.accepted || result.Ticket.Step == wire.StepVote
			for j, p := range others {
				covered[j] = covered[j] || result.Verdict.Yes() && result.Arc.Contains(p)
			}
		}
	}
	heard.yes = !heard.no && !slices.Contains(covered[:len(others)], false)
	return heard
}

// isVote is false for the result of a read that lay within one arc, before that split. It left no
// trace, so the halves may yet say otherwise.
func isVote(result *wire.Result, t *wire.Txn, here ring.Arc, others []ring.Position) bool {
	elsewhere := func(p ring.Position) bool { return !result.Arc.Contains(p) }
	return !result.Arc.Overlaps(here) || Writes(t) || slices.ContainsFunc(others, elsewhere)
}
